# A test of swapped disks failed now and then

**Found by** a full CI run, after four had passed on the same commit.

**Symptom.** `disk_that_another_host_has_opened_does_not_carry_its_removals` timed out. Both disks were up, and the log showed two replicas rebuilt on the other disk. 18 more runs passed.

**Cause.** From that log: while two hosts had each other's disks, a controller on the third proposed learners for the missing replicas. The proposals committed once the disks were back. The product may do that, and lost nothing.

**Fix.** The third host is down during the swaps, so no volume has a controller. The assertions are the same, and 40 runs passed.
