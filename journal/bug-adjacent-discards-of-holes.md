# Adjacent unaligned discards of holes get ENOSPC on full disks (open)

**Found by** an independent model-run test of the core.

**Symptom.** All three hosts were up, full and complete. Of 100 adjacent discards of 2 MiB at an offset of 512 bytes and a queue depth of 8, 7 to 100 failed. Serial or aligned ones succeeded.

**Cause, by reading.** `Patch::merge` turns one discard's tail and the next one's head into a write of 4 KiB of zeroes. That is not `is_zeroing`, so it needs space.

**Fix.** None was tried. A merged patch of only zeroes could stay a patch.

**Test.** The expected failure `redundant_discards.adjacent_discards_of_holes`.
