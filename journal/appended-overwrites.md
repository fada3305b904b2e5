# Small overwrites are appended in a burst, and rewritten later

**Problem.** An overwrite in place costs one request of the device, so three engines on one virtual disk took 27,000 uniform writes a second each. Appended blocks share requests, but scatter the volume.

All figures are from `engine_bench --volumes 6 --volume-mib 96 --wal-mib 64` with three engines on ext4, in runs of 2 to 3 s that alternate, on four cores of a machine with a load of 60 to 130.

| Writes a second for each engine, at depth 256 | In place (`--min-append-rate` at its maximum) | Appended by the write-back |
|---|---|---|
| Uniform | 31.8k, 26.9k, 17.7k, 27.8k | 65.3k, 53.1k, 50.5k, 58.2k |
| Its CPU, µs | 12.3 to 15.2 | 6.2 to 7.1 |
| Zipf 1.1 | 47.5k, 47.3k | 81.7k, 62.5k |
| Zipf 0.9, on volumes that were filled by scattered writes | 37.4k, 21.4k | 64.8k, 55.0k |
| Sequential reads 3 s after the uniform writes, MiB/s (one run) | 916 | **186** |
| The same 20 s later, after the rewriting | 912 | 828 |

**Decision.** Neither design always. At a host's usual rate the write-back keeps up, so appending would only age the volumes. It is used above 12,000 blocks a second, twice a host's peak, once [the write-back has fallen behind](engine-at-real-size.md#against-the-sparse-engine), and only where the changes are dense.
Uniform writes to 200 GB stay in place: each costs a leaf's read anyway, and the rewriting of one block in 64 would cost 64 times the write.
The gain is 2.0 to 2.9 times, and misses the aim of 3. Each write now puts about 10 KiB on the device, and the three engines use 2.4 of the 3.1 GB/s that large writes reach.
A burst that goes on stops appending once the files have about 2.4 times the data. No run was that long.

## When a burst starts to append

At first the closing of a generation decided. But only a write-back can fall behind, so each burst's first generation, 96 MiB, was written in place while the writers waited.
That fits [the loss of 16 to 28% in runs of 3 s](cost-against-0.3.0.md). Now the running write-back starts to append when it needs its maximum depth, at which it slows the WAL's writes too.

| 16,384 uniform writes at depth 256, on a simulated device with a WAL of 32 MiB | ms |
|---|---|
| In place | 435 |
| Decided when a generation is closed | 217 |
| During the write-back, when the credit runs out | 156 |
| **During the write-back, at its maximum depth** | 148 |
| Always appended, as in 011c162 | 144 |

The test is `first_write_back_of_a_burst_appends_once_it_falls_behind`.

## What failed

**Appending instead of logging** (commit 20953079) writes each block once. It needs two durable writes in a row, the first to a new extent of the file system: 48k and 49k a second against 62k and 64k at depth 256, and 31k against 41k at depth 32.
The benchmark's writes arrive in lockstep, which favours the shorter latency. A pipeline with one shared sync was not built.

**Moving only hot blocks**, the earlier switch `moves_hot_blocks`, gained 30%. It ignored a block's first overwrite, and its files could not grow past 1.5 times the data, so the appended blocks soon went to single gaps.
The first version here had that fault too on a file system that was over half full, and gained nothing.

## Rewriting

| Option | Result |
|---|---|
| Move an appended block back to its gap | Needs the gap reserved, and does nothing for scattered first writes |
| A stored list of fragmented ranges | Needless: the write-back and any large read see the runs anyway |
| Read 256 KiB, stage it, and log repairs at the blocks' own versions | Chosen. It adds no state and no mutation |

It starts at eight breaks in 256 KiB, where the requests cost as much as the bytes. So up to seven can remain, and one appended block can cause 16 to be rewritten.
The first version trusted the versions alone. A repair replaces an equal version, and the crash test found that at seed 519, so a chunk that has changed is now left.

**Left.** Replicas with snapshots neither append nor rewrite. A restart forgets the ranges until a scrub or a large read finds them.
