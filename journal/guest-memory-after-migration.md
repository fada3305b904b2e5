# The guest test failed now and then after a live migration

**Found by** a CI run on a busy machine. The destination's kernel panicked on a double free.

**Cause.** It is QEMU's, and shows without qvol: on a plain file, 9 of 167 pre-copy migrations of the same guest under QEMU 7.2.22 with TCG
ended in a crash or a hang. `cpu_physical_memory_sync_dirty_bitmap` has a fast path for memory that is a multiple of 64 pages, which clears dirty bits
without resetting the emulated TLB. By reading, later writes to such a page then go unrecorded.

**Fix.** The test's guest has 8 KiB more memory, which selects the other path. None of 231 such migrations failed, in runs beside the first.
The test's faults, limits and checks are unchanged.
