# A checkpoint of the mapped layout outgrew its reserve

**Found by** an independent model-run test of the mapped layout.

**Symptom.** After a volume had filled the disks and was trimmed, 45 deep writers blocked all volumes until a restart. `wal_size` was 8 MiB.

**Cause.** A checkpoint embeds the tails' small writes, and needed more than its file had. All free space was inside the data files,
whose spare regions were punched only after a checkpoint.

**Fix.** After ENOSPC in a checkpoint, the engine punches its spare regions at once, down to what the WAL's data and the maps need.
A checkpoint's file also reserves at least 320 KiB, which holds the largest entry.

**Tests.** `mapped_space::checkpoint_with_long_tails_takes_the_space_of_spare_regions`, and the regression case `full_disks.mapped_checkpoint_with_long_tails`.

**Cost.** After a crash before the following checkpoint, those regions count as allocated, and their first write depends on the file system's free space.

**Left.** A full disk has no spare region, so it took overwrites only if a checkpoint had room for 4 MiB of tail for each replica. [Spilled tails](../spilled-tails.md) ended that.
