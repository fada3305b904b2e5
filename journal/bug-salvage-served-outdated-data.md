# A salvage served a block's previous version (partly open)

**Found by** a model's reading of two earlier fixes, and then shown in tests.

**Cause.** A salvage kept each data entry of an outdated table sector. Its checksum matches for as long as the old data is on disk.

| The old data is on disk because | Now | Test |
|---|---|---|
| A large write or a discard left it, and its punch is pending | Corrupt, since the checkpoint lists it as unused or unexamined | `last_copies::salvage_serves_no_replaced_data_that_awaits_its_punch` |
| Page and block were reverted at two voters, on a source with [lasting defects](bug-salvage-ended-at-wrong-voter-count.md) | Corrupt, and repaired: from two voters on, an outdated sector keeps no data (`limit_salvage`) | `recovery_sources.second_defect_beside_unreadable_sector.reverted` |
| It was zeroes, which its punched block still reads as (found by an independent model-run test of the first fix) | Corrupt | `salvaged_zeroes` |
| The sole source's device lost the writes of both page and block | **Open** | The expected failure `last_copies::salvage_serves_no_old_block_whose_data_and_table_writes_are_lost` |

Nothing on the disk tells the last row's block from the 255 others of its page. The only remedy is to make all corrupt, which destroys the last copy of current data.

By reading, a punch that has failed for 10 s leaves its data unlisted, with the same result.

**Also open.** At two voters, a bad sector on a source with lasting defects makes its unwritten blocks corrupt at version 1, which the other voter's version 0 does not repair.
They give EIO until they are written: the case's `flipped` variant. Doubt would make the whole volume unavailable instead.

**Tests that showed nothing.** While the source repeats the reads of its unreadable page, the other voter answers the guest. And a page that was rewritten after the recovery is no longer salvaged.

**Cost.** An outdated page in a range that waits to be examined for unused blocks loses its current blocks too.
