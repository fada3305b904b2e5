# One scheduler for the device

Beside heavy writers or readers, a light writer's commit took 13 to 60 ms at the median, against 1 to 2 ms alone. It waited in three places: behind
the bypassing writes of earlier batches, behind the delay that slowed writers to the write-back's rate, and in the device's queue.
`docs/storage.md` describes the result.

Figures are from `engine_bench --light`, three engines on one virtual disk of an 8-core VM, runs of 3 or 4 s. That disk changed its speed threefold within
an hour, and the VM lost up to 40% of its CPU time to its host. So only neighbouring runs compare, and each figure is one run.

## Large payloads

| Option | Verdict |
|---|---|
| A position for each replica | Not built. Witnesses and markers rely on one prefix of all mutations |
| Log the entry at once, and write its payload beside it | Not built. After a power cut, torn data would look like damage |
| **Write the payload before the mutation that names it** | Chosen. Staging is no mutation, so the crash contract is unchanged |

A staged payload is found by the address of its bytes, because a guest can choose data with equal checksums. One that is never
logged expires with its second generation, whose write-back finds its blocks unused. So no timer and no call to cancel are needed.

## The window

Sequential writes of 256 KiB at depth 64. The light writer alone had a p50 of 2.0 ms and a p99 of 7.5 ms.

| Variant | MiB/s for each engine | Light p50, ms | p99 |
|---|---|---|---|
| Before, two runs | 329, 313 | 47, 40 | 85, 71 |
| Adaptive, cut by any request over twice the *lowest* latency plus 2 ms | 110 | 2.5 | 11.6 |
| Fixed at 1 MiB, writes merged up to half of it | 157 | 3.2 | 14.4 |
| Fixed at 1 MiB, merged up to 1 MiB | 234 | 2.8 | 12.8 |
| Fixed at 2 MiB | 277 | 3.8 | 13.9 |
| The same, without the pause for light requests | 387 | 4.0 | 13.5 |
| Fixed at 4 MiB | 406 | 4.2 | 14.9 |

- Staging and the end of the batch delay give most of the gain. The window moves the median, and hardly the p99, which is the device's own.
- So a window that reacts to the tail collapses, for no gain. It now settles where a third to a half of the light requests are late.
- Each durable write flushes the device, so merging matters more than the window.
- The first version took the baseline from any request that started with an empty window, and grew by a factor. One engine then measured the others'
  queue as its baseline, and held 4 MiB while another held 292 KiB. Growth is now additive, and a baseline needs 50 ms without bulk work.
- A maximum of 16 MiB made the first request of an idle guest wait 15.6 ms in the simulator. The maximum is 4 MiB.
- The pause showed no gain in the table. Through real clients, beside 1 MiB writes, the light guests' p99 was 41 ms with it and 94 ms without, at 548 and 634 MiB/s.
  With a fixed window of 4 MiB it was 94 ms, at 895 MiB/s.

In such a run, a light entry took 1.8 ms from its append to being durable, and 4 to 6 ms at the p99. The rest of the guests' 46 ms arose above the storage.

## Whole nodes

`benchmarks/isolation`, three nodes on that VM, one run of 5 s, with the other flow control of that day. The runs were minutes apart.

| Beside | 0.1.0: p99 in ms, heavy MiB/s | Cut of 1/16 | Cut of 1/8 (kept) |
|---|---|---|---|
| 1 MiB writes | 4,432, 598 | 41, 548 | 59, 362 |
| 4 KiB writes at depth 128 | 4,012, 133 | 19, 123 | 30, 96 |
| 1 MiB reads | 3,330, 2,837 | 6.1, 3,295 | 9.7, 2,219 |
| Trims of every other 8 KiB | | 4.1, 49 | 5.9, 50 |

The quiet p99 was 1.0 to 1.6 ms in the second column's runs, and 1.3 to 4.5 ms in the third's, so the two cuts do not compare. Neither meets the p99 target beside
writes. In `benchmarks/compare`, alternating with 0.1.0, the heavy guests kept 0.69 of their rate beside 4 KiB writes and 1.04 beside 1 MiB writes. Try the smaller cut
again on a quiet machine.

## The WAL's credit

The delay of batches slowed every writer, the light ones and the votes too. The credit that only a congested disk used now always applies, and
admission happens before the WAL. A checkpoint frees space all at once, so a plain limit on the backlog would stop the writers for a whole write-back.

A disk of 100 operations a second took a whole generation at the speed of its WAL, and then only what its write-back freed. Hence the state *slow*. It needs
eight late writes in a row, because a busy but fast disk must not be held to two batches a second.

A checkpoint holds the tails. At depth 256 it was one write of 4 MB, behind which a light commit waited 14 ms in the simulator. It is now written in pieces.

## Punches

The write-back used to wait while a replica had 8,192 ranges to punch, to bound the list in the checkpoint.

| Option | Verdict |
|---|---|
| No bound | 13 million ranges for 200 GB, in each checkpoint |
| Drop the excess | Leaks the space for good |
| Admit that volume's discards at the rate of its punches | Its member would look slow, and be skipped |
| **Note only the extents, and derive their ranges from the table later** | Chosen |

Each step now syncs, as removals did, because a journal collects the discards otherwise. That also removed the write-back's list of punched files.

## Failing files

Giving up on a replica after three failed attempts put healthy replicas in doubt in the test with bursts of errors: one burst of failed writes spanned all three,
while syncs of other files succeeded. It now takes four, each with a successful write and sync of another file after the error.

The same test then had 13 checkpoints in a row fail, over 10 s, because each attempt met only one error of a burst. The checkpoint's write is now repeated at once.
