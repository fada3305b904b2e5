# Writes wait for minutes after a recovery from a copy that lost its map

**Found by** 2 of 6,000 fresh simulator seeds (25003786 and 25005778 on 57e7f63). Not run on real processes. Their traces exceed 4 GB.

**Symptom.** `volume recover` uses a mapped replica of a large, almost empty volume, with both copies of the map's root damaged. No write or discard completes for over 30 s.

**Cause.** Every block below the lost root is corrupt. The learner copies that range in runs of 4,096 blocks, one for each round trip, which is half a million for 8 TiB.
[Writes wait for the second voter](recovered-volume-acknowledges-one-copy.md), so the operator cannot discard the range first. The controller also tries to repair it, 64 blocks at a time.

**Left to try.** Let one corrupt run have any length, as a run of zeroes has. A sparse learner would need a form of it without a table entry for each block.
`--allow-single-copy` avoids the wait.

**Test.** The expected failure `a_large_volume_is_writable_after_a_recovery_from_a_copy_that_lost_its_map`, in the simulator.

**Fixed later.** Without the sparse tables, a corrupt run can have any length, so one round trip copies the range. That scenario passes.
