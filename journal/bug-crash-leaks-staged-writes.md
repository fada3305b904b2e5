# A crash leaks the space of large writes in flight (open)

**Found by** the author of [large writes](storage-large-writes.md).

**Symptom.** After four crashes of three nodes under scattered 1 MiB writes, and a discard of the whole volume, 16 MiB stayed allocated
in all. Deleting the replica frees them.

**Cause.** Staged data reaches its block file before any record names it. A discard punches only extents that have a table page.

**Not attempted.** Punching all of a discarded range takes a sync for each 8 MiB, a million for the largest volume. `SEEK_DATA` could skip
the holes, but also skips blocks that were allocated and never written. Punching at a start whatever the tables do not name would turn
a lost table write into lost data.

**Tests.** The expected failure `space.crashes_during_large_writes`. It does not show on tmpfs, where the window is too short.
