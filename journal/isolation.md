# The isolation benchmark, and version 0.1.0 on it

One guest's trims stalled its neighbours for 32 s, and large writers raised a light guest's p99 a hundredfold. No benchmark showed either,
so flow control had nothing to be tuned against. `benchmarks/isolation` does, and [the earlier figures](earlier-figures.md#isolation) says how to run it.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The load | `qvol bench` of the binary under test, with fio for trims and `qemu-io` for zeroing | New options in `qvol bench`: 0.1.0 would lack them |
| The light guests' latency | From when a write was due | From when it was sent: a stall of 10 s is then one sample, not 1,000 |
| Separate machines | The same command on each, with barriers between the steps, and each guest on its host's socket | One driver with TCP guests: light and heavy guests would queue on the driver's link. A schedule by the clock: one row of 0.1.0 takes 16 s, and another 155 |
| The cluster | A new one for each row, on etcd, so that one code path serves both layouts and the store can be paused | One for all rows: peak memory and deferred freeing would leak into the next row. The price is 6 to 15 s until a new cluster's first volume exists |
| 4,000 connections | 40 clients, each writing its own range of 100 volumes | 400 readers of each volume in one `qvol bench`: it refuses a URI that is given twice, and could not have verified them |

The first version stopped the light guests with their neighbours. That dropped the writes that were due but unsent, which are the slowest. Beside 45 volumes
it gave a median of 33 ms, where the true one is 3.9 s. They now go on for an eighth of the neighbours' time.

What it does not show:

- Reads under load are not compared. The blocks that they read are verified afterwards.
- The period includes the neighbours' own start. For 4,000 connections that is most of it, which lowers the median.
- On separate machines, each percentile is the worst machine's. That mode has been run only as four processes on loopback.
- The p99 target follows the control, so a noisy machine loosens it. The heavy guests' 80% is not judged: give `--qvol` both binaries, and compare.

## Version 0.1.0

Three nodes on one 8-core EPYC virtual machine and its one disk, ext4 without a journal and with `discard`. Six light guests, and twelve heavy ones unless
the row says otherwise. One run of 8 s each. Rows marked * ran on a second, noisier machine of the same kind. The last column is the p99 of an earlier run on the first machine,
with the first version of the benchmark.

| Beside | Quiet p99, ms | p50 | p99 | Longest | Writes/s | Heavy MiB/s | Requests/s | Their longest, ms | Shares | Takeovers, skips, resyncs | Peak MiB | Missed targets | Earlier p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Nothing * | 7.9 | 1.9 | 7.5 | 20 | 102 | | | | | 0, 0, 0 | 112, 126, 113 | none | 2.8 |
| 1 MiB writes, depth 16 * | 9.8 | 3,504 | 6,689 | 6,828 | 23 | 469 | 469 | 604 | 0.99 to 1.01 | 0, 0, 0 | 304, 281, 394 | p99, wait | 6,779 |
| 4 KiB writes, depth 128 * | 4.6 | 5,431 | 6,885 | 6,955 | 22 | 107 | 27.4k | 161 | 0.97 to 1.02 | 0, 0, 0 | 332, 322, 326 | p99, wait | 6,615 |
| 4 KiB writes, depth 256 | 3.1 | 6,492 | 7,733 | 7,782 | 12 | 101 | 25.7k | 352 | 0.97 to 1.02 | 0, 0, 0 | 345, 387, 339 | p99, wait | 7,410 |
| 1 MiB reads, depth 16 | 2.2 | 2,443 | 5,587 | 5,738 | 35 | 3,209 | 3,209 | 242 | 0.94 to 1.07 | 0, 0, 0 | 304, 339, 283 | p99, wait | 6,132 |
| 45 volumes of 1 MiB writes | 1.9 | 3,924 | 8,733 | 8,872 | 9 | 402 | 402 | 2,967 | 0.98 to 1.03 | 0, 295, 40 | 735, 703, 776 | p99, wait, events | 8,454 |
| 4,000 connections that write | 1.9 | 3.0 | 10,592 | 10,732 | 72 | 71 | 18.1k | 401 | 0.95 to 1.07 | 0, 106, 12 | 720, 283, 323 | p99, wait, events | 11,026 |
| Trims of every other 8 KiB of 1 GiB | 2.7 | 28,049 | 43,123 | 43,713 | 52 | 50 | 796 | 14.7k | 1.00 to 1.00 | 36, 303, 176 | 386, 424, 332 | p99, wait, events | 15,655 |
| Whole-volume zeroing * | 4.5 | 24.6 | 167 | 246 | 98 | 699 | | | | 0, 0, 0 | 183, 181, 193 | p99, wait | 84 |
| Deletes * | 8.1 | 2.8 | 12.0 | 23 | 101 | | | | | 0, 0, 0 | 232, 256, 259 | none | 4.0 |
| A resync * | 8.1 | 2.5 | 16.3 | 78 | 99 | 33 | | | | 0, 0, 18 | 284, 297, 154 | none | 9.3, missed |
| Scrubs * | 9.0 | 2.3 | 13.6 | 28 | 100 | 1,625 | | | | 0, 0, 0 | 257, 246, 272 | none | 11.9, missed |
| 14 clients that stop reading * | 2.6 | 2.4 | 263 | 410 | 101 | 319 | 10 | 212 | | 0, 0, 0 | 662, 254, 272 | p99, wait | 348 |
| 14 partial writes of 32 MiB * | | | | | | | | | | | | Failed | Failed |
| Nothing, a host killed | 2.0 | 1.0 | 2.5 | 5 | 98 | | | | | 0, 6, 0 | 120, 122 | none | |
| Nothing, a host frozen | 2.2 | 0.9 | 2.2 | 5 | 102 | | | | | 0, 6, 0 | 120, 108 | none | |
| 1 MiB writes, a host killed | 2.4 | 3,189 | 6,984 | 7,143 | 17 | 632 | 632 | 535 | 0.98 to 1.02 | 0, 103, 0 | 407, 386 | p99, wait | |
| 1 MiB writes, a host frozen | 1.7 | 3,152 | 7,045 | 7,172 | 18 | 640 | 640 | 597 | 0.98 to 1.01 | 0, 42, 0 | 389, 380 | p99, wait | |
| Depth 128, a host killed | 2.2 | 3,119 | 6,312 | 6,435 | 27 | 140 | 35.9k | 142 | 0.98 to 1.02 | 0, 109, 0 | 340, 341 | p99, wait | |
| Depth 128, a host frozen | 2.1 | 3,437 | 6,165 | 6,230 | 26 | 138 | 35.3k | 157 | 0.98 to 1.03 | 0, 18, 0 | 381, 381 | p99, wait | |

Beside the partial writes, a healthy guest's write of 32 MiB got no reply in 10 s.

The seconds beside steady load are a backlog, not one stall: each write takes 30 to 110 ms, so a guest completes 9 to 35 of its 100 a second, and the wait grows with
`--seconds`. Compare the `Writes/s` column until it reaches 100. Beside trims, two other guests write 64 KiB at 50 MiB/s in all,
and one of their writes waited 14.7 s.

## Beside the peers

`benchmarks/compare --rows 'beside-*'` on the first machine: four light and four heavy guests, medians and ranges of three alternating rounds of 5 s.
fio counts latency from when a write was sent, so these figures hold no backlog.

| Beside | | 0.1.0 | Ceph 18.2.7 | Vitastor 3.2.3 |
|---|---|---|---|---|
| 1 MiB writes, depth 16 | Light guests' p99, ms | 40 (28 to 43) | 88 (83 to 89) | 177 (169 to 184) |
| | Heavy MiB/s | 512 (483 to 533) | 602 (593 to 648) | 446 (414 to 465) |
| 4 KiB writes, depth 128 | Light guests' p99, ms | 33 (32 to 33) | 111 (108 to 113) | 80 (60 to 93) |
| | Heavy MiB/s | 102 (96 to 103) | 25 (24 to 25) | 37 (29 to 43) |

## With flow control

[Another page](earlier-figures.md#isolation) has the figures. An earlier run of the same kind, with the device's `LIGHT_TOLERANCE` at 1 ms and no
bound on the reads of one poll, had light p99s of 8.7, 13.6 and 8.6 ms beside large writes, depth 128 and large reads. The heavy guests kept 81, 74 and 68% of 0.1.0's rate.

The other rows, with three nodes on one disk of an 8-core machine, one run of 6 s each. No row had a takeover:

| Beside | Quiet p99, ms | p99 | Longest | Peak MiB | Missed |
|---|---|---|---|---|---|
| Trims of every other 8 KiB | 2.7 | 7.1 | 19 | 195 | |
| Whole-volume zeroing | 3.3 | 8.0 | 18 | 226 | |
| Deletes | 2.9 | 2.4 | 11 | 246 | |
| A resync | 1.7 | 2.1 | 6 | 241 | |
| Scrubs | 1.4 | 2.4 | 6 | 247 | |
| 4 KiB writes, depth 256 | 1.4 | 11.7 | 20 | 367 | p99 |
| 45 volumes of 1 MiB writes | 1.7 | 446 | 539 | 467 | p99, wait |
| 14 clients that stop reading | 3.7 | 125 | 212 | 528 | p99, wait |
| 14 partial writes of 32 MiB | 4.8 | 34 | 111 | 371 | p99, wait |
| 4,000 connections that write | 6.2 | 545 | 778 | 442 | p99, wait |
| 1 MiB writes, and a host is killed | 2.9 | 14.5 | 27 | 309 | p99 |
| 1 MiB writes, and a host freezes | 5.7 | 43 | 91 | 416 | p99 |
