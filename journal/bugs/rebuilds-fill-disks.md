# Rebuilds filled their targets, and unrelated guests got ENOSPC

**Found by** independent model-run tests of the replication core and of the operator's tools.

**Symptom.** After one host's failure or drain, each survivor admitted two learners with room for one. All their volumes failed writes until the learners were removed, and then it started again.

**Cause.** Admission compared each replica alone with the free space, and counted the reserve as free. A full learner kept its space for 60 s.

**Fix.** Admission subtracts what other learners have yet to copy, the reserve, and a headroom of the reserve or 1% of the disk. Estimates can be wrong and guests can grow, so a learner also stops
at half of that headroom, reports itself full, and is removed after 3 s. The size comes from the reachable members only.

**Tests.** `a_host_admits_only_the_rebuilds_that_fit_together` and `rebuilds_stop_before_their_disk_is_full_if_their_space_is_taken`, in the simulator, whose model disk now has a capacity.

**Cost.** A host admits no replica, a new volume's included, into its headroom. A field in the replica's record, with a default, and a wire change.
A replica that needs much more than its estimate is still copied and removed repeatedly, at no guest's expense but the disk's time.
