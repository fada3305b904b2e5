# Figures of earlier versions

The manual's performance and workload pages as they were before 0.3.0. Each section names its version. [The manual](../docs/performance.md) has the present figures.

Stock fio against three qvol nodes with default settings (TLS, checksums, durable writes), Ceph RBD 16.2,
Vitastor 3.0.8 with synchronous writes, and nbdkit 1.32. `baseline` is qvol at
[the first complete version](baseline.md). The systems take turns on one 32-core EPYC virtual machine,
with all copies on its one disk, whose speed varies by about 25% between runs. A run counts only if its data
verifies, no qvol replica resynced, and qvol's three replicas end identical on the disk.
[Stalls](../docs/stalls.md), [other workloads](../docs/workloads.md) and [scale](../docs/scale.md) have their own pages.

## Against version 0.2.0

```sh
python3 benchmarks/cpu old=BINARY,storage_layout=mapped new=target/release/qvol --volume-mib 128 --seconds 4
```

These are medians and ranges of three alternating runs, each on a new cluster and verified, on a 32-core EPYC VM with one disk. "Now" is a plain release build
of commit 4da393d2. Version 0.2.0 used its mapped layout, and not its default. The VM's host was busy during the second run, so most ranges overlap. Runs of 4 s are bursts, and
not sustained rates. CPU is that of the three nodes, without kernel threads. The later sections are of earlier versions, unless they name a benchmark of their own.

| Load | On | 0.2.0 (1/s) | Now (1/s) | 0.2.0 (CPU, µs each) | Now (CPU, µs each) |
|---|---|---|---|---|---|
| 2,000 writes of 4 KiB a second over 15 volumes | Disk | | | 423 (422 to 442) | 376 (316 to 382) |
| 4 KiB writes, one volume, depth 1 | Disk | 2,123 (2,076 to 2,385) | 2,631 (1,873 to 3,074) | 1,258 (1,227 to 1,423) | 1,089 (986 to 1,442) |
| The same at depth 16 | Disk | 17.4k (7.7k to 17.7k) | 17.5k (7.0k to 17.7k) | 109 (109 to 159) | 93 (91 to 152) |
| 4 KiB uniform writes, 8 volumes, depth 32 | Disk | 29.5k (22.6k to 37.7k) | 34.2k (28.6k to 70.5k) | 77 (76 to 114) | 58 (54 to 77) |
| | tmpfs | 77k (72k to 83k) | 87k (72k to 93k) | 76 (76 to 81) | 73 (68 to 103) |
| The same, zipf 1.1 | Disk | 40.2k (36.3k to 43.0k) | 48.8k (37.8k to 94.3k) | 59 (57 to 81) | 51 (49 to 67) |
| | tmpfs | 102k (92k to 122k) | 103k (91k to 114k) | 59 (51 to 62) | 66 (60 to 74) |
| 4 KiB reads, zipf 1.1 | Disk | 125k (117k to 231k) | 240k (144k to 266k) | 33 (22 to 36) | 23 (21 to 32) |
| | tmpfs | 180k (158k to 233k) | 260k (241k to 324k) | 27 (21 to 27) | 26 (21 to 26) |
| 1 MiB sequential writes, depth 8 | Disk | 546 (483 to 594) | 630 (511 to 739) | 4,289 (4,280 to 5,096) | 4,979 (4,917 to 6,644) |

Version 0.2.0's default layout is faster than its mapped one on tmpfs, and slower on a disk ([measured](peer-results.md#the-mapped-layout-against-version-020s-default)).

## Against version 0.1.0

Here "now" is commit 63c5d30. The comparisons with peers below are version 0.1.0's. A node now has a thread for its disk and
[fair queues](../docs/flow-control.md). Large writes are faster, the peak rate of small reads is lower, and a request costs more CPU. These are medians and ranges of
three alternating runs of `qvol bench` for 2 s, on three nodes with 8 prefilled volumes of 128 MiB:

| Load | On | 0.1.0 (1/s) | Now (1/s) | Server CPU for each, 0.1.0 and now (µs) |
|---|---|---|---|---|
| 1 MiB sequential writes, depth 8 | Disk | 629 (628 to 650) | 870 (831 to 872) | 3,750, 4,578 |
| | tmpfs | 778 (715 to 977) | 1,351 (1,262 to 1,362) | 4,471, 5,005 |
| 64 KiB uniform writes, depth 8 | Disk | 6,886 (6,636 to 7,053) | 5,512 (5,305 to 6,279) | 296, 424 |
| | tmpfs | 12.3k (12.3k to 14.0k) | 17.2k (15.5k to 17.7k) | 341, 442 |
| 4 KiB uniform writes, depth 32 | Disk | 37.2k (35.2k to 39.2k) | 34.6k (34.1k to 38.1k) | 47, 67 |
| | tmpfs | 101k (96k to 101k) | 118k (112k to 130k) | 39, 54 |
| 4 KiB reads, zipf 1.1, depth 32 | Disk | 240k (165k to 258k) | 150k (132k to 205k) | 13, 29 |
| | tmpfs | 323k (320k to 337k) | 222k (194k to 238k) | 11, 21 |
| 4 KiB writes, depth 1, one volume | Disk | 2,157 (1,876 to 2,486) | 2,102 (1,688 to 2,340) | 950, 1,434 |
| 2,000 writes of 4 KiB a second | Disk | | | 372, 504 |

## Against current peers

Ceph 18.2.7 is about 1.5 times as fast as the 16.2 of the other tables, so these are the ratios to quote. They are
version 0.1.0's, from `benchmarks/compare` with volumes of 384 MiB: medians of three alternating rounds.

| | qvol | Ceph 18.2.7 | Vitastor 3.2.3 | qvol / best peer |
|---|---|---|---|---|
| 4 KiB writes, zipf 1.1, 8 volumes, depth 32 (1/s) | 46.3k | 13.7k | 8.6k | 3.4x |
| The same, uniform | 20.7k | 12.1k | 10.6k | 1.7x |
| Server CPU per uniform write (µs) | 82 | 1,431 | 224 | 0.37x |
| Server CPU per write at 2,000 a second (µs) | 330 | 3,272 | 555 | 0.59x |
| Latency at depth 1, right after the uniform writes (µs) | 889 | 4,705 | 1,142 | 0.78x |
| One volume at depth 16 (1/s) | 9.2k | 2.5k | 5.8k | 1.6x |
| 1 MiB sequential writes (MiB/s) | 328 | 226 | 316 | 1.04x |

Small, prefilled volumes favor qvol. In short runs on loop devices, with 8 thin volumes of 200 GB at depth 16 and the
request sizes of traced guests, its first writes ran at 0.9 of Ceph 16.2's rate in order, and 0.7 at random. After scattered
4 KiB writes had fragmented its files on XFS, they ran at 0.14 to 0.31.

## Prefilled volumes

```sh
python3 benchmarks/compare --vitastor DIRECTORY --qvol target/release/qvol baseline=BINARY \
    --volume-mib 1024 --seconds 3 --wraps 5 --rows zipf-write uniform-write latency uniform-read \
    zipf-read one-volume fixed-rate sequential-write
```

A release build of `14ad76f`, with volumes of 1 GiB on ext4 without a journal. The command takes 26 minutes and 66 GiB.

| Median (range) | qvol | baseline | ceph | vitastor | nbdkit | disk | qvol / best replicated peer | qvol / baseline |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 KiB writes, zipf 1.1, 8 volumes, depth 32 (1/s) | 46.6k (39.1k to 48.3k) | 36.0k (35.8k to 36.2k) | 7,129 (7,041 to 9,642) | 6,973 (6,474 to 7,397) | 17.5k (16.2k to 17.6k) |  | 6.54x ceph | 1.29x baseline |
| Server CPU per write, zipf (µs) | 56 (52 to 62) | 55 (53 to 57) | 1,800 (1,665 to 1,841) | 360 (345 to 371) | 548 (520 to 611) |  | 0.16x vitastor | 1.02x baseline |
| 4 KiB writes, uniform, 8 volumes, depth 32 (1/s) | 21.8k (19.8k to 22.0k) | 20.1k (18.9k to 21.5k) | 7,395 (6,066 to 8,437) | 9,854 (9,646 to 10.2k) | 17.1k (17.0k to 17.9k) |  | 2.21x vitastor | 1.08x baseline |
| Server CPU per write, uniform (µs) | 80 (76 to 85) | 91 (82 to 92) | 1,977 (1,878 to 2,072) | 249 (248 to 252) | 562 (541 to 583) |  | 0.32x vitastor | 0.88x baseline |
| 4 KiB write latency, depth 1 (µs) | 666 (603 to 831) | 654 (651 to 739) | 6,077 (5,126 to 6,430) | 1,253 (1,189 to 1,588) | 455 (416 to 468) |  | 0.53x vitastor | 1.02x baseline |
| 4 KiB reads, uniform, cold page cache (1/s) | 99.2k (96.4k to 110.9k) | 55.8k (53.1k to 56.8k) | 24.3k (23.4k to 36.9k) | 84.4k (79.1k to 90.2k) | 51.3k (48.4k to 54.6k) | 99.5k (98.4k to 106.2k) | 1.17x vitastor | 1.78x baseline |
| 4 KiB reads, zipf 1.1 (1/s) | 189.1k (186.8k to 225.8k) | 183.4k (170.4k to 191.6k) | 63.2k (52.1k to 88.2k) | 88.2k (79.7k to 97.7k) | 285.5k (270.7k to 294.0k) |  | 2.14x vitastor | 1.03x baseline |
| 4 KiB writes, one volume, depth 16 (1/s) | 10.2k (9,927 to 11.3k) | 9,008 (8,715 to 9,300) | 1,576 (1,493 to 2,316) | 5,364 (4,231 to 5,520) | 7,047 (6,790 to 7,517) |  | 1.90x vitastor | 1.13x baseline |
| p99 of its 7 neighbours (µs) | 5,079 (4,948 to 6,128) | 18.7k (16.6k to 24.2k) | 16.9k (11.6k to 17.2k) | 6,914 (6,128 to 8,028) | 3,555 (3,228 to 3,621) |  | 0.73x vitastor | 0.27x baseline |
| Rate reached of 2,000 writes/s over 15 volumes (1/s) | 1,990 (1,985 to 2,004) | 2,011 (2,002 to 2,019) | 2,010 (1,949 to 2,015) | 2,031 (1,966 to 2,038) | 2,008 (2,001 to 2,033) |  | 0.98x vitastor | 0.99x baseline |
| Server CPU per write at that rate (µs) | 346 (328 to 370) | 385 (368 to 406) | 3,636 (3,621 to 3,919) | 553 (546 to 585) | 442 (408 to 451) |  | 0.63x vitastor | 0.90x baseline |
| p99.9 at that rate (µs) | 3,523 (3,097 to 4,293) | 4,424 (2,474 to 7,963) | 26.6k (16.6k to 27.7k) | 10.6k (7,176 to 13.7k) | 2,867 (2,474 to 3,162) |  | 0.33x vitastor | 0.80x baseline |
| 1 MiB sequential writes, depth 8 (MiB/s) | 329 (287 to 443) | 233 (212 to 254) | 243 (230 to 274) | 320 (313 to 356) | 418 (392 to 458) | 1,169 (1,101 to 1,228) | 1.03x vitastor | 1.41x baseline |

Runs of each row: qvol 3 of 3 to 17 s, baseline 2 to 3 of 3 to 18 s, ceph 3 of 3 to 17 s, vitastor 3 of 3 to 17 s, nbdkit 3 of 3 s, disk 3 of 3 s.
One copy only: nbdkit, disk. One zipf run and one sequential run of `baseline` are left out, because a replica resynced.

| Against the best replicated peer, unless stated | Result | Target | Met |
| --- | --- | --- | --- |
| Zipf writes a second | 6.54x ceph | at least 4x | yes |
| Uniform writes a second | 2.21x vitastor | at least 2x | yes |
| CPU per zipf write | 0.16x vitastor | at most 0.25x | yes |
| CPU per uniform write | 0.32x vitastor | at most 0.25x | **no** |
| Latency at depth 1 | 0.53x vitastor | at most 0.5x | **no** |
| Zipf reads a second | 2.14x vitastor | at least 2x | yes |
| Uniform reads, against the disk | 1.00x | at least 0.9x | yes |
| Sequential writes | 1.03x vitastor | at least 1x | yes |
| Sequential writes, against a third of the disk | 0.84x | at least 0.8x | yes |
| One volume at depth 16, writes/s | 10,178 | at least 16,000 | **no** |
| Its neighbours' p99, ms | 5.1 | at most 10 | yes |
| CPU per write at 2,000 a second | 0.63x vitastor | at most 0.5x | **no** |

| Range of the runs, worst node | Seconds | WAL wraps | Volumes / WAL | Peak backlog, MiB | Backlog growth, % of bytes logged | p99.9, µs | Sustained |
| --- | --- | --- | --- | --- | --- | --- | --- |
| qvol, zipf-write | 8 to 10 | 5.1 | 32 | 194 to 198 | 0.6 to 1.7 | 21,627 to 26,608 | yes |
| qvol, uniform-write | 15 to 17 | 5.1 | 32 | 202 to 206 | 1.2 to 2.3 | 22,675 to 30,802 | yes |
| baseline, zipf-write | 11 | 5.1 to 5.2 | 32 | 147 to 162 | -0.0 to 1.4 | 31,326 to 43,254 | yes |
| baseline, uniform-write | 16 to 18 | 5.1 to 5.2 | 32 | 183 to 191 | -0.0 to 1.9 | 34,341 to 45,351 | yes |

Sustained: in every run, at least 5 wraps, volumes of 10 times the WAL, and a backlog growth under 5%.

The peers vary more than qvol does. Ceph was slow in two of these rounds: against its fastest, zipf writes are 4.8x.
[Other days](peer-results.md) gave 3.7x to 4.7x for zipf writes, 1.9x to 2.3x for uniform ones, and 0.93x to 1.10x for
sequential ones. The latency row follows the uniform writes, whose write-backs [can still be running](stall-tails.md).

## Holes and XFS

```sh
compare="python3 benchmarks/compare --vitastor DIRECTORY --systems qvol ceph vitastor --volume-mib 320"
$compare --holes --seconds 3 --rows uniform-write
$compare --loop xfs --rows uniform-write latency
```

Three runs of 3 or 4 s each, on the same build. They wrap the WAL about once, so they are not sustained figures.

First writes into empty volumes, where qvol also pays the file system to allocate:

| Median (range) | qvol | ceph | vitastor | qvol / best replicated peer |
| --- | --- | --- | --- | --- |
| 4 KiB writes, uniform, 8 volumes, depth 32 (1/s) | 24.5k (22.3k to 25.0k) | 9,117 (5,814 to 11.4k) | 8,388 (8,034 to 9,642) | 2.69x ceph |
| Server CPU per write, uniform (µs) | 232 (230 to 232) | 1,548 (1,478 to 1,876) | 280 (248 to 302) | 0.83x vitastor |

Prefilled volumes on XFS, which has a journal, on a loop device:

| Median (range) | qvol | ceph | vitastor | qvol / best replicated peer |
| --- | --- | --- | --- | --- |
| 4 KiB writes, uniform, 8 volumes, depth 32 (1/s) | 21.0k (20.8k to 22.5k) | 8,598 (5,370 to 9,200) | 6,542 (5,557 to 6,647) | 2.45x ceph |
| Server CPU per write, uniform (µs) | 140 (121 to 141) | 1,729 (1,622 to 1,994) | 329 (308 to 336) | 0.43x vitastor |
| 4 KiB write latency, depth 1 (µs) | 1,014 (778 to 1,567) | 5,823 (5,689 to 7,625) | 1,999 (1,964 to 2,814) | 0.51x vitastor |

## Thin volumes

```sh
python3 benchmarks/compare --thin --loop xfs --ceph DIRECTORY --vitastor DIRECTORY \
    --set table_cache_size=1MiB block_cache_size=1MiB
```

Eight volumes of 200 GB each hold `--volume-mib` of data, spread over their whole size. The small caches stand for a host's 9 TB; the
peers keep theirs. To outlast its WAL, qvol gets 16 times as many scattered writes as the others.
`--rows` takes patterns, and `--qvol NAME=PATH,KEY=VALUE...` gives one binary its own settings.

| Rows | Load |
|---|---|
| `life-cycle*` | Create, write with the sizes of traced guests, trim and delete: in order, at random, or after scattered 4 KiB writes. fio cannot trim Vitastor or a file |
| `first-write`, `*-overwrite` | 4 KiB at depth 16, into holes or over written blocks. |
| `write-*`, `read-*` | Overwrites of 8 KiB to 2.5 MiB, and reads of 4 to 128 KiB, at depths 1 and 16 |

## CPU for each request

`python3 benchmarks/cpu new=target/release/qvol old=BINARY --loads rate zipf-write` alternates two builds on three local nodes, and verifies the data.
It prints the rate, the latency, and the CPU for each request by kind of thread. A run of one load takes about 3 s. `--help` lists the loads.

## Rebuilds

`python3 benchmarks/rebuild target/release/qvol` moves a replica between four local nodes, idle and beside light guests, and verifies the data.
With 704 MiB on tmpfs and four cores of a busy VM, the second half of a move ran at 394 to 516 MiB/s when idle, and at 148 to 264 MiB/s beside 6,000 writes a second on each host.

## Snapshots and backups

`benchmarks/snapshots target/release/qvol` runs three nodes and a 1 GiB volume with 512 MiB of data. These figures are from three rounds on four shared cores
of a busy machine, with the nodes and the files on tmpfs.

| Operation | Result |
|---|---|
| `qvol snapshot create` under 2,000 random 4 KiB writes a second | 29 to 59 ms, median 37 ms, including the command's start |
| Slowest of those writes in 5 s | 10.0 to 10.8 ms with 8 creates, and 7.5 to 9.5 ms without |
| Full export | 0.8 to 2.5 s |
| Incremental export of 10,240 random blocks | 1.1 to 1.2 s |
| Import of both files | 3.1 s, in one run |

## Isolation

```sh
python3 benchmarks/isolation --rows large-writes discards --faults none freeze
python3 benchmarks/isolation --hosts A B C D --index 0    # at once on each machine, with its own index
python3 benchmarks/compare --rows 'beside-*' --ceph DIRECTORY --vitastor DIRECTORY
```

Two light guests for each host write 4 KiB at depth 1, 100 times a second: first alone, and then beside one kind of neighbour
(`--help` lists them). Latency counts from when a write was due, so a guest that cannot keep its rate shows seconds. A row
takes about 30 s on a new cluster, or longer if guests stall, and has figures only if its data reads back. Its last column names the targets that it missed:

| Target | Met if |
|---|---|
| `p99`, `wait` | The light guests' p99 is at most twice its quiet value plus 2 ms, and no write waits 100 ms |
| `shares` | Each heavy volume's requests are within 20% of their mean |
| `events` | There is no takeover, skipped member or resync, unless a host failed |
| `memory` | No node's resident memory passes 1 GiB |

Three nodes on one disk of a 32-core machine, 4 s for each row, medians and ranges of three alternating runs. The quiet p99 was 1.3 to 2.1 ms:

| Beside | Light p99 (ms) | Longest (ms) | Heavy guests (MiB/s) | 0.1.0: light writes a second, of 100 | 0.1.0: heavy guests (MiB/s) |
|---|---|---|---|---|---|
| 1 MiB writes, depth 16 | 8.6 (8.2 to 9.7) | 20 | 502 (460 to 518) | 47 (26 to 47) | 590 (588 to 618) |
| 4 KiB writes, depth 128 | 10.1 (9.3 to 11.3) | 21 | 122 (114 to 144) | 34 (32 to 36) | 163 (157 to 186) |
| 1 MiB reads, depth 16 | 5.3 (4.9 to 6.9) | 12 | 2,241 (2,077 to 2,594) | 35 (34 to 36) | 3,050 (2,969 to 3,086) |

Every run misses the p99 target of 4.6 to 6.2 ms, and the heavy guests keep 85, 75 and 73% of their rate, where the target is 80%.
Three nodes on one disk have a third of it each, so prefer separate machines. Their benchmark, its etcd and the nodes' metrics listen
without authentication, and exchange the cluster's credentials: use a test network. The third command runs two such rows with fio
on qvol and the peers, where latency counts from when a write was sent.

## Trade-offs

| Setting | Gains | Costs |
|---|---|---|
| `busy_poll` | 30% of the latency at depth 1 | While such a guest writes, two idle cores on its host and one on another ([measured](busy-polling.md)) |
| `shared_thread` | 5 to 14% of the CPU at 2,000 writes a second | Guests wait for up to 6 ms when the disk blocks its thread ([measured](shared-thread.md)) |
| `io_threads` | With four disks, 1.4 times one host's small writes and 2.3 times its large ones | Up to a tenth more CPU while a thread is saturated ([measured](io-threads.md)) |
| `third_copy_delay` | About a fifth of the CPU at 2,000 writes a second | A write is on two replicas for up to 50 ms longer ([measured](third-copy.md)) |

## Roofline

| Load | Bound on this machine |
|---|---|
| Uniform writes | Each costs 2.9 small disk writes of 13 µs, and 16 KiB of WAL and table at 0.65 µs a KiB, so about 21,000 a second. About 28 µs of its CPU are the kernel's block path ([checkpoints](storage-checkpoints.md)) |
| Zipf writes | Each costs 1.1 small disk writes and 14 KiB, so about 43,000 a second. The event loops are then 80% busy |
| Depth 1 | One durable copy behind NBD, as in the `nbdkit` column, and one round trip between peers |
| One volume at depth 16 | About 13,500 a second: beside three replicas' write-backs at the target's rate, [a WAL write alone takes 0.95 ms](storage-checkpoints.md#one-volume-at-depth-16). On a range of 128 MiB it reaches 18,000 a second |
| CPU where nothing batches | About 165 µs a write for the system calls alone ([method](third-copy.md#the-limit-at-2000-writes-a-second)) |
| 1 MiB writes | The disk, which is [busy 92% of the time](storage-large-writes.md). A first pass goes into holes, where fio too is 15 to 25% slower than in the `disk` column |
| Writes through one node | Its gateway's thread. With four disks on tmpfs, on 32 EPYC cores, `benchmarks/cpu --disks 4 --loads host-write host-large-write` reaches 89,000 a second and 1,270 MiB/s. Four disks serve 2.2 times the small writes of one |
| Zipf reads | About 345,000 a second on three event loops ([read path](read-path.md)) |
| Uniform reads | The `disk` column. Where the block table does not fit its cache, a read takes two disk reads |

## Workloads

**Each figure is one short run**, of 4 s unless it is a duration or the row says otherwise. Repeats of such
runs [differ by 20% and more](baseline.md). Three nodes with default settings shared one virtual disk
(ext4) on an otherwise idle VM with 32 AMD EPYC cores. The build was a release build of `14ad76f`.

Requests are 4 KiB zipf writes at depth 16 for each volume, unless the row says otherwise. Every load passed
the verification of `qvol bench`, and both copies matched their source.

| Section | Workload | Requests/s | Write p50, ms | Write p99, ms |
|---|---|---|---|---|
| `requests` | 8 filled volumes of 256 MiB | 39,099 | 3.18 | 6.8 |
| `requests` | 512-byte writes | 28,529 | 4.21 | 10.3 |
| `requests` | Unaligned by 100 bytes | 22,515 | 5.23 | 12.3 |
| `requests` | 70% reads, 30% writes | 84,957 | 2.30 | 5.9 |
| `requests` | One volume at depth 1, on a node's socket | 1,889 | 0.47 | 1.9 |
| `requests` | The same through `qvol attach` | 1,417 | 0.67 | 1.5 |
| `requests` | One volume at depth 16, on a node's socket | 14,743 | 0.97 | 2.6 |
| `requests` | The same through `qvol attach` | 13,032 | 1.14 | 2.5 |
| `degraded` | One filled volume of 4 GiB, healthy | 12,704 | 1.07 | 4.0 |
| `degraded` | With one node killed | 16,586 | 0.84 | 2.1 |
| `degraded` | While that node resyncs 4 GiB | 13,286 | 1.06 | 2.9 |
| `many_volumes` | 1,000 new volumes at depth 1, on 1 MiB of each | 21,361 | 39.87 | 121.2 |
| `copies` | One nearly empty volume of 200 GB, uniform | 11,361 | 1.28 | 3.2 |
| `full_host` | 44 volumes paced at 100 writes/s each | 4,435 | 1.06 | 4.4 |
| `full_host` | The 44 volumes beside the noisy neighbour | 4,404 | 1.44 | 4.9 |
| `full_host` | A noisy neighbour | 11,641 | 1.11 | 3.7 |
| `full_host` | 45 nearly empty volumes of 200 GB, uniform, 10 s | 16,854 | 46.88 | 88.6 |

| Section | Measurement | Result |
|---|---|---|
| `many_volumes` | Creating 1,000 volumes | 0.30 s |
| `copies` | `qemu-img convert` of 1 GiB into a volume | 3.92 s |
| `copies` | `qemu-img convert` of 1 GiB out of it, to a null device | 0.73 s |
| `copies` | `nbdcopy` of 1 GiB into a volume | 3.60 s |
| `copies` | `nbdcopy` of 1 GiB out of it, to a null device | 0.83 s |
| `copies` | Discarding all of that volume, which holds over 1 GiB | 0.27 s |
| `copies` | From then until its replicas report under 1 MiB allocated | 1.84 s |
| `full_host` | Each node's peak RSS, with 45 replicas of 200 GB, after those loads | 723, 671, 767 MiB |
| `full_host` | From starting the nodes to a volume's first write, after `kill -9` of all under load: median, maximum | 0.80, 0.95 s |
| `full_host` | Acknowledged blocks read back after that, all correct | 41,020 |

A discard returns before its space is freed. The peak RSS follows about 20 s of load.
