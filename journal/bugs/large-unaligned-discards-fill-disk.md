# Large unaligned discards exhausted a full, stale member

**Found by** an independent model-run test of the [fix for small discards](discards-of-missed-writes-fill-disk.md).

**Symptom.** One member was full and had missed scattered writes, and another was down. After 900 to 1,300 unaligned discards of 129 MiB, the full one had 0 free bytes.
Discards timed out, another volume's overwrite got ENOSPC, and the member did not heal.

**Cause.** The controller skipped `CheckDiscard` for a discard that contains a whole extent, assuming that those are few. Each unaligned end still takes a table page.

**Fix.** It skips the query only for a discard that consists of whole extents.

With that alone, the overwrite still got ENOSPC in 1 of 17 runs. The free-space estimate counted one table page for a discard whose ends take two, so 56 to 151 blocks
stayed free, against a limit of 256. The WAL weight now counts both pages: 15 of 15 runs pass, with at least 124 free blocks.

**Test.** `large_discards.unaligned_ends_on_full_member` fails without the fix.

**Cost.** While a commit needs that member and it has under a quarter of its reserve, a large unaligned discard of a range in which it stores nothing gets ENOSPC, as a small one does.
That ends a guest's `fstrim` or `blkdiscard` until the other host returns. In the mapped layout, the condition is a shortage of map space.

**Left, by reading.** The member accepts a discard if it has any table entry in the range, although the ends may take two pages and free only one block. [A later fix](discard-ends-exhaust-full-disks.md) leaves out the ends that are holes on a complete member.
