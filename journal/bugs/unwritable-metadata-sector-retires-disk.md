# An unwritable sector of a checkpoint or of `space` retires the whole disk (open)

**Found by** a model-run review of the known issues.

**Symptom.** No checkpoint succeeds, so after 10 s the disk's replicas report themselves lost, and are rebuilt elsewhere. Nothing is lost.

**Cause.** Data and map pages move to other addresses after a failed write. These pages have fixed offsets, in two copies or slots that are used in turn.

**Not tried.** Going on with the one writable copy is unsafe, because a crash would tear the only valid one. Spare locations need a new format of the directory and of raw devices.

**Test.** `io_errors::checkpoint_sector_that_stays_unwritable_stops_no_checkpoint` in `qvol-storage`, an expected failure.
