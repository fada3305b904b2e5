# A crash leaked the space of large writes in flight

**Found** during the work on [large writes](../storage-large-writes.md).

**Symptom.** After four crashes of three nodes under scattered 1 MiB writes, and a discard of the whole volume, 16 MiB stayed allocated
in all. Deleting the replica freed them.

**Cause.** Staged data reaches its block file before any record names it. A discard punched only extents that have a table page.

**Fix.** A discard also punches the other extents. They are holes but for such data, so they have a list of their own, whose ranges are punched whole.

**Rejected.** The ordinary list takes a sync for each 8 MiB, a million for the largest volume. `SEEK_DATA` could skip
the holes, but also skips blocks that were allocated and never written. Punching at a start whatever the tables do not name would turn
a lost table write into lost data.

**Left.** The space is freed only by a discard or a large write. No checkpoint holds the list, so after a restart before the punch it takes another discard.

**Tests.** `punches::discard_frees_a_large_write_that_a_crash_cut_off_before_its_batch`, and the regression case `space.crashes_during_large_writes`.

**Cost.** One punch and sync for each 32 discarded holes of 1 MiB or more, in each block file.

## A second leak, in the data files

The same case failed in 3 of 40 runs with exactly 8 MiB, one step of growth. Each time a data file had that much allocated past its length.
The kill had come between `fallocate` and the `ftruncate` that extends the file, and a start punches only up to the length. The space stayed in use
until the file grew again. The file is now extended first. Truncating at each start was rejected, because a wrong length would then lose data.
