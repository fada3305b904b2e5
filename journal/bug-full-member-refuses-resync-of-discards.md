# A full member refused the resync of unaligned discards

**Found by** an independent model-run test of 2a41021 and 5bb7e64.

**Symptom.** A host missed 64 unaligned discards that would free 32 MiB, and returned with 512 KiB free. Its volumes stayed degraded. A regression of 5bb7e64: 4 of 4 runs, against 0 of 4 on ba1a997.

**Cause.** The [rule for the last quarter of the reserve](bug-discard-ends-exhaust-stale-member.md) uses a lower bound of the freed blocks, which is 0 in a sparse extent.

**Fix.** The rule is undone for repairs. It remains for entries, because the hang that it prevents there is worse than ENOSPC.
Undoing it for appends too, and keeping it only in `accepts_discard`, failed `discard_ends.discards_on_stale_member`.

**Left, by reading.** As on ba1a997, a resync of discards that each take more table pages than they free can use the reserve. An exact count needs reads of the table pages.

**Test.** `sparse_discards.resync_of_discards.unaligned` fails without the fix.
