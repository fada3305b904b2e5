# The ends of discards exhausted a stale full member

**Found by** an independent model-run test of the [fix for complete members](discard-ends-exhaust-full-disks.md).

**Symptom.** One host was down, and another was full and had missed the data in both ends of each discard. After 1,400 to 2,400 discards its disk had 0 free bytes. Discards hung, and another volume's overwrite got ENOSPC.

**Cause.** `check_discard` accepted any discard with an entry in its range. Each freed one block and took two table pages.

**Fix.** In the last quarter of the reserve, a discard must free a data block for each table page that its ends take. The extents' summaries give a lower bound without a read.
Requiring entries in the page of each end would also have refused discards that free much data. The fix only adds a refusal, on the existing paths.

**Cost.** Those discards get ENOSPC while the other host is down: 3,668 to 4,404 of 4,500 in four runs, which left 206 to 243 free blocks. In the one run that restarted the host, all then succeeded. That is the known issue of `full_disks.discards_on_full_member.peer_down`.
The lower bound is 0 if an extent is sparse and has stored pages outside the discard. In the last quarter, the member can therefore refuse a discard, or its resync, that would free more than it takes.

**Tests.** `discard_ends.discards_on_stale_member` and `discard_without_a_reserve_frees_as_many_blocks_as_it_takes_table_pages` fail without the fix.
