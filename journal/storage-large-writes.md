# Storage: writing large entries once

An entry that is not committed must not overwrite a block, so it cannot simply go to its final place.
Through the WAL, every byte is written twice.

| Option | Verdict |
|---|---|
| Through the WAL | Simplest; twice the bytes. Still used whenever no side is known to be free |
| A free-space allocator with block addresses in the table | Not built: a discard would have to read the table to learn what it frees, and a crash in a sweep leaves addresses that the checkpointed free list contradicts |
| **Two block files; write to the side that the block is not on** | No allocator, and a discard punches both sides unread |

The data is durable before the WAL batch that refers to it. That costs a second flush, but recovery
needs no rule for a reference to torn data.

## Measured

Sequential 1 MiB writes, 8 MiB in flight, 8 prefilled volumes of 256 MiB, MiB/s per engine, 2 s each.
[storage-io-backend.md](storage-io-backend.md) describes the benchmark.

| Variant | MiB/s | CPU per 256 KiB, µs | p99.9, ms |
|---|---|---|---|
| A third of fio's durable overwrites | 717, 506, 638 | | |
| **Written once** | 346, 567, 512 | 133, 109, 98 | 72, 56, 52 |
| Through the WAL | 562, 567, 493 | 87, 67, 92 | 83, 57, 66 |
| Once, 8 batches in flight instead of 4 | 344, 609, 547 | 99, 99, 104 | 91, 47, 64 |
| Once, batches of 8 MiB instead of 1 | 367, 561, 480 | 89, 93, 89 | 101, 59, 65 |
| The same with one `fdatasync` per file instead of `RWF_DSYNC` | 393, 569, 476 | 105, 102, 110 | 88, 59, 76 |
| Once, never punching the old side | 162, 669, 569 | 147, 109, 123 | 93, 19, 25 |

Writing once was expected to double the rate. On this disk it gains nothing, and costs CPU to allocate
and punch. Through the WAL the three engines moved 3.3 GiB/s, more than fio can, so this virtual disk must
absorb rewrites of a small region in a cache, and only distinct bytes count. That is an inference; no
physical disk was available. Writing once stays the default because it halves the bytes that a device
has to write and wear (a test counts them). `EngineOptions::min_bypass_blocks` turns it off.

## Punching

At first the sweep punched the old side and the discarded ranges itself. The last row shows what that
added to the tail. Worse, a discard of a written 200 GB volume would have held the checkpoint until all
of it was freed, and with the WAL full, every volume of the node. Now a checkpointed list of unused
ranges is punched in the background, 8 MiB at a time. With that and the changes in
[storage-checkpoints.md](storage-checkpoints.md), sequential writes fell from 543, 564 and 537 MiB/s to 521, 439
and 473. The changes were not measured apart. A bounded stall is worth more than that rate.
