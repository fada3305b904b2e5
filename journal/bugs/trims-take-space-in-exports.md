# Trimmed holes took space in an incremental export

**Found by** an independent model-run test of snapshots.

**Symptom.** A trim of 63 GiB that were never written made a file of 126 MiB, in 15 to 21 s.

**Cause.** Each trimmed block got a zero entry in the file's tables.

**Fix.** Only the blocks that the base's chain holds get one. The export reads that chain anyway.

**Test.** `exact_backups.trims_in_largest_volume`.
