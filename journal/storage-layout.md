# Storage: apply in place, or keep a log

The disk takes about 90k random 4 KiB writes a second, so three replicas that apply in place cap near
30k guest writes. A log-structured layout turns them into sequential writes, and pays in cleaning.
[storage-io-backend.md](storage-io-backend.md) describes the benchmark.

## Measured

The log is `examples/engine_bench/log_disk.rs` in commit `a0eb80c`: a layer under the real engine that
appends block writes to one file of 1 MiB segments and cleans them greedily. Its map is only in memory,
so these are upper bounds for such a layout. 8 volumes of 96 MiB, a 24 MiB WAL, 2 s after 6 s of warm-up.

| Layout | Space | Uniform writes/s | Zipf 1.1 writes/s | Uniform p99.9, ms | Then 256 KiB reads, MiB/s |
|---|---|---|---|---|---|
| **In place** | 1× | 22.1k, 26.3k, 26.6k | 38.0k, 38.8k, 40.6k | 34, 25, 24 | 624, 864, 841 |
| Log | 1.25× | 21.3k, 24.6k, 24.1k | 34.5k, 38.4k, 35.5k | 119, 90, 83 | 166, 195, 169 |
| Log | 2× | 39.2k, 39.0k, 43.9k | 48.9k, 49.2k, 48.9k | 48, 46, 43 | 107, 153, 121 |

CPU per uniform write was 15 µs in place, 11 to 15 µs at 1.25× and 8 to 11 µs at 2×.

The log wins only with twice the space, which is 1.8 PB more for each replica of this fleet. Its map
and reverse map take at least 8 bytes per block, 18 GB at 9 TB, or else table I/O for each block that the
cleaner moves. A restart has to load or rebuild them. Sequential reads are four to six times slower.
In place stays.

The guess beforehand was that the log would be two to three times faster. But one random write costs
this disk only as much as about 20 KiB of sequential transfer, and cleaning at 80% moves that much.

First writes into holes were expected at 9k/s. They reach 21.5k and 24.4k/s (8 empty volumes of 1 GiB,
3 s), at 39 to 49 µs of CPU. The sweep takes the replicas in turns, so that allocations in different files
overlap. A journaled file system was not measured.

## The table

The first design had a second log of table deltas, merged rarely. It was not built. The overlay already
merges a generation's 24,000 writes. A delta log helps only while it holds more entries than the
table has pages, and 9 TB have 8.6 million. So a write that shares its table page with no other costs a
page read and a page write in the sweep: 18,000 requests a second at a host's peak of 6,000 writes.

Each sector of the table has its own checksum. With one per page, a torn page would lose the entries of
blocks that the WAL no longer covers, and a plain power cut would damage a replica.

Discards are kept as ranges of table pages in the summary, not as one version per 64 MiB extent: guests
discard in pieces of any size and alignment, and each partly covered extent would need its table written.

## ENOSPC with 50 GB free

Uniform writes to 45 empty volumes of 200 GB on three nodes failed with ENOSPC while `df` showed 50 GB
free. The first guess was that something else had filled the disk. The cause is ext4's preallocation
around writes into holes: on a 5 GB test file system without a journal, `/proc/fs/ext4/*/mb_groups` showed
4 to 455 MiB free while `df` showed about 3 GB. fio alone did not trigger the error.

`FileDisk` now repeats such a write while `statvfs` shows room. On that file system the error appeared in
the one run before the change and in neither of two runs after it. Stalls of 0.8 to 1.8 s remained, on a
loop device of a busy machine. Calling `fallocate` for each hole should avoid the preallocation, at one
more request per write and with files scattered block by block; it was not tried.

In the same 45-volume runs a node peaked at 400 to 460 MB. It fell to 33 to 36 MB after 25 s of idling in
one run, but only to 177 to 180 MB in another, after an overload with seconds of queued requests. The cause
of the latter was not established.
