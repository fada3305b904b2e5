# A start of the mapped layout gave away the space that its WAL needed

**Found by** an independent model-run test of the mapped layout.

**Symptom.** After a crash with a long WAL on a full file system, deletions freed nothing, and discards hung once the WAL was full.

**Cause.** The start punches the regions that were allocated after the last checkpoint. Growth leaves `wal_size` of the file system
free, so the engine could not take them back, and the write-back of the replayed writes never ended.

**Fix.** Until the first checkpoint, growth for the data in the WAL may use all of the file system.

**Tests.** `mapped_space::start_on_a_full_file_system_writes_back_a_long_wal`, and the regression case `full_disks.mapped_start_with_long_wal`.

**Cost.** None. Another program can still take the space in the moment between the punch and the growth.
