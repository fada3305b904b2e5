# A full member refused the resync of unaligned discards

**Found by** an independent model-run test of 2a41021 and 5bb7e64.

**Symptom.** A host missed 64 unaligned discards that would free 32 MiB, and returned with 512 KiB free. Its volumes stayed degraded. A regression of 5bb7e64: 4 of 4 runs, against 0 of 4 on ba1a997.

**Cause.** The [rule for the last quarter of the reserve](discard-ends-exhaust-stale-member.md) uses a lower bound of the freed blocks, which is 0 in a sparse extent.

**Open.** ca0ad67 exempted repairs from the rule. That let [a resync use the whole reserve](resync-of-discards-exhausts-reserve.md), which stalls guests, so it was undone.
Keeping the rule only in `accepts_discard` failed `discard_ends.discards_on_stale_member`. An exact count needs reads of the table pages, and was not tried.

**Test.** `sparse_discards.resync_of_discards.unaligned`, an expected failure.
