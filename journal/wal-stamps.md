# Telling a damaged WAL batch from a torn one

One flipped bit in the last batch looked like a torn write, so replay dropped an acknowledged write and said nothing.
Every sector now ends with a stamp (`docs/storage.md`), and only a valid stamp of another batch proves a tear.

## Layout

| Option | Result |
|---|---|
| 16 bytes in each sector, with the frame copied around them | Chosen. 3.2% more WAL bytes and one more copy. A batch of up to about 20 blocks takes no extra page |
| No stamps in data sectors | A power cut would leave entries unreadable that were merely torn, and could block a volume |
| Stamps written into the overlay's copy, and undone later | No second copy, but reads share that memory while it is written. Not built. It is the next step if the copy matters |
| 8-byte stamps | Too few bits for a checksum and four fields |

## The copy

Nanoseconds for each 4 KiB, timed inside `engine_bench` with 64 KiB writes, the variants in turn, on a machine with a load
of three times its cores:

| Variant | Disk | tmpfs |
|---|---|---|
| Plain stores to a reused buffer | 370 to 600 | 620 to 730 |
| The same, with prefetches | 340 to 580 | 460 to 610 |
| Non-temporal stores (chosen) | 240 to 320 | 310 to 380 |

A microbenchmark had favoured the reused buffer, at 200 ns against 340 to 420 ns for non-temporal stores and 630 to 720 ns for
an arena. That gain did not appear in the engine, and the pool that it led to was removed again.

One engine alone, against 0.1.0 run at the same time on the same disk, three pairs of 6 s each:

| Writes | Rate | CPU for each |
|---|---|---|
| 4 KiB, depth 256 | -7% to +4% | +0.1 to +1.9 us (1% to 13%) |
| 64 KiB, depth 32 | -7% to -1% | +4 to +8 us (8% to 15%) |

That misses the target of 3% for the engine alone. A whole node spends several times as much CPU on each write.

## What the random tests found

- A start used to leave discarded batches in the ring. With writes of equal size they line up with the next batch. When
  such a batch then rotted, its stale successor was replayed. A successor now needs proof that it belongs to the log, and
  a start overwrites discarded batches with filler.
- By reading: after a lost batch, a later commit applied the tail entry that the lost batch had replaced. That put wrong data at a
  committed version, so replay now withholds those entries.

A loss, a migration and a change of size all take one path: sweep, checkpoint with no WAL, stamp the ring, checkpoint again.
It blocks the start. Holding back batches while an ordinary checkpoint runs would have needed a second state machine.

## Whole nodes

Five alternating runs against 0.1.0 on a quiet machine: on tmpfs (9b95d4c) the medians fell by 6% for 4 KiB writes and 11% for 64 KiB, at 4 to 8%
more CPU. The ranges overlap. On the disk (2d19a71) the rates varied twofold, and the median CPU for a 4 KiB write rose by 2 to 4%. So the
target of 3% is missed. Not tried: stamping only the metadata sectors, and
leaving the payload where it is, which needs another proof that a payload sector is old and not damaged.

## The profile

On tmpfs, `write_sectors` had 0.9% of all samples of `engine_bench` with 4 KiB writes, and 3.0% with 64 KiB. No checksum function was among the first 17.
The first copy, into the overlay's memory, had 5% and 7%, page faults aside. It needs no cache either, if the frame is stamped from the caller's bytes.
Median nanoseconds for each 4 KiB, the first copy plus the stamped one, with the variants alternating within one run:

| Writes | Plain first copy | Non-temporal first copy |
|---|---|---|
| 4 KiB, tmpfs | 1,031 + 283 | 1,372 + 666 |
| 4 KiB, disk | 1,122 + 320 | 1,433 + 609 |
| 64 KiB, tmpfs | 578 + 498 | 496 + 275 |
| 64 KiB, disk | 532 + 417 | 604 + 367 |

So payloads of 32 KiB or more take the second way. One engine on tmpfs, thousands of requests a second, three alternating runs on a noisy VM:

| Writes | 0.1.0 | Plain | Non-temporal |
|---|---|---|---|
| 4 KiB | 105, 93, 80 | 93, 92, 86 | 71, 90, 93 |
| 64 KiB | 14.0, 13.6, 15.0 | 10.6, 11.6, 11.3 | 14.7, 12.9, 11.4 |

At 4 KiB the stamps cost 0.3 us of the engine's 10, which is within the noise. At 64 KiB about half of the loss is won back, and the target is still missed.
