# Adjacent unaligned discards of holes got ENOSPC on full disks

**Found by** an independent model-run test of the core.

**Symptom.** All three hosts were up, full and complete. Of 100 adjacent discards of 2 MiB at an offset of 512 bytes and a queue depth of 8, 7 to 100 failed. Serial or aligned ones succeeded.

**Cause.** `Patch::merge` turned one discard's tail and the next one's head into a write of 4 KiB of zeroes. That is not `is_zeroing`, so it needed space.

**Fix.** A merged patch of only zeroes stays a patch, and gets the space check of its parts. If it needs an entry, the controller builds the same one as before, without a read.

**A second case.** A discard that merged with a concurrent write of data to the same block shared that write's ENOSPC: 38 and 39 of 40 discards in two runs.
Now the two merge only if the result is the discard. The test is `redundant_discards.discard_merges_with_refused_write`.

**Tests.** `redundant_discards.adjacent_discards_of_holes` and `merged_patches_of_zeroes_stay_zeroing` fail without the fix.
