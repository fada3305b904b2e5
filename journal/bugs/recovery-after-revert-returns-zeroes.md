# A recovery after a revert returned zeroes, and destroyed its only copy

**Found by** an independent model-run test of suspicions from reading the code.

**Symptom.** The source had crashed within a revert, whose snapshot was deleted later. On a slow disk, `volume recover` succeeded, and the 256 reverted blocks read as zeroes.

**Cause.** `plan_recovery` added the source's range as dead but not released, to a state that lacked the cut below it. Dead and live versions shared a layer, and the write-back kept the higher, dead one.

**Fix.** Such a range is committed, so it is added as released. A replica adopts no config that has a live version below a kept dead one in a layer, and stops that volume instead.

**Cost.** None.

**Test.** `recovery_releases_the_range_of_a_revert_whose_snapshot_is_deleted`.
