# A rebuild kept a slow source beside a fast one

**Found by** an independent model-run test of the core.

**Symptom.** The early replacement beside a slow disk copied from that disk, at 0.5 MiB a second.

**Cause.** The controller's own replica is the last choice, and only 3 s without a chunk changed the source.

**Fix.** The target adds up how far its source falls behind `resync_min_rate`, and moves to the next one at 3 s. If both are slow, each gets about half of the time.

**Rejected.** Changing at each slow chunk gives two slow sources the speed of the slower. The controller's order cannot help an idle volume, whose disks it has not measured.

**Test.** `a_rebuild_leaves_a_source_that_is_below_the_minimum_rate`, in the simulator.

**Cost.** A throttled rebuild now also reads from the replica that serves the guest's reads.
