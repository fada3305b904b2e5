# A salvage served a block's previous version (partly open)

**Found by** a model's reading of two earlier fixes, and then shown in tests.

**Cause.** A salvage kept each data entry of an outdated table sector. Its checksum matches for as long as the old data is on disk.

| The old data is on disk because | Now | Test |
|---|---|---|
| A large write or a discard left it, and its punch is pending | Corrupt, since the checkpoint lists it as unused or unexamined | `last_copies::salvage_serves_no_replaced_data_that_awaits_its_punch` |
| Its punch had failed for 10 s, which removed it from that list | Corrupt, since it stays listed | `last_copies::salvage_serves_no_replaced_data_whose_punch_keeps_failing` |
| Page and block were reverted at two voters, on a source with [lasting defects](salvage-ended-at-wrong-voter-count.md) | Corrupt, and repaired: from two voters on, an outdated sector keeps no data (`limit_salvage`) | `recovery_sources.second_defect_beside_unreadable_sector.reverted` |
| It was zeroes, which its punched block still reads as (found by an independent model-run test of the first fix) | Corrupt | `salvaged_zeroes` |
| The sole source's device lost the writes of both page and block | **Open** | The expected failure `last_copies::salvage_serves_no_old_block_whose_data_and_table_writes_are_lost` |

**A failed attempt at the last row.** With `may_salvage_data` always false, an outdated page keeps no block. That destroys the last copy of up to 255 current ones, also
if only the table write was lost: three tests in `last_copies` failed with "block 32 is Corrupt". It was undone.

**In this format, no salvage avoids both.** A lost overwrite of block 0 and one of block 1 leave the same bytes in every file, once the WAL has wrapped
(`last_copies::lost_overwrites_of_different_blocks_leave_equal_disks`). A salvage that keeps block 0 serves old data in the first case, and one that drops it loses current data in the second.
A fix needs a second record of the changed blocks, such as a second copy of each table page. That is a new format, and was not tried.

**Failed punches.** Their space was also leaked for good. Now the replica's punches pause, and each checkpoint resumes them (`punches::punches_that_keep_failing_pause_until_the_next_checkpoint`).
Both tests fail without the fix.

**Unwritten blocks.** At two voters, a bad sector on a source with lasting defects made its unwritten blocks corrupt at version 1, which outranked the other voter's version 0, and gave EIO.
In a recovered volume, a complete member's unwritten block now repairs that version: the case's `flipped` variant. Such a member's answer alone would have decided the read anyway.

**Tests that showed nothing.** While the source repeats the reads of its unreadable page, the other voter answers the guest. And a page that was rewritten after the recovery is no longer salvaged.

**Cost.** An outdated page in a range that waits to be examined for unused blocks loses its current blocks too.
The pause had [two faults of its own](paused-punches.md). By reading, each failed attempt can make a running write-back start over once.
