# On nearly full disks, an import spread a defect to two copies

**Found by** a model-run review of the turns on disks that are [short of space](../online-import.md#turns-on-disks-that-are-short-of-space).

**Symptom.** The old block files were zeroed on all hosts after the start, and were later put back. Two replicas had imported the blocks as corrupt, so only the third host had the data.

**Cause.** On such a disk the second replica imports before its turn. It stored a block that failed its checksum at once, although no other copy had been verified yet.

**Fix.** Before its turn, a replica stops at a corrupt block, as it does at an unreadable one. It goes on after a repair, or once the earlier replica has passed its comparison.

**Cost.** That disk gains no space from the volume's import meanwhile.

**Test.** `imports.block_files_vanish_after_the_start.emptied_short` now also reads without the last replica.
