# Reads, partial writes and a node's memory

Uniform 4 KiB reads reached 55% of the disk although the engine alone matched it, zipf reads were just
under their target, partial writes had a long tail, and a node stayed large after an overload.

All figures are from one 32-core VM with three nodes on its one disk; timings had the machine to
themselves. "Before" is commit `ea5ccb3`. Variants alternated, and each cell lists its runs.

## Uniform reads: page faults, not I/O

The guesses were table reads, confirmations, submission batching and io_uring's worker threads. All were
wrong. The first 3 s ran at 66k/s and the next runs on the same nodes at 162k and 178k. In the first, 37%
of the nodes' CPU was `init_pages_in_batches`: the block cache was growing, and the first access to each
2 MiB chunk blocked the event loop for 8 to 10 ms. This hypervisor takes back free huge pages after 2 s,
and a test program touches new ones at 250 MiB/s. Six such programs reached 250 MiB/s each.

So an arena that grows now has threads prefault its next four chunks, and a cache whose next chunk is not
ready acts as if it were full. The CPU time remains, but off the event loop. Each mapping has unused pages
on both sides, so that the kernel never merges it with one that is being faulted. A full cache takes a block
at its second read, which spares uniform reads a copy; that was not measured by itself.

`benchmarks/compare --rows uniform-read zipf-read --seconds 3`, 8 volumes, in thousands a second:

| Reads | Volumes | Before | After | fio on the disk |
|---|---|---|---|---|
| Uniform | 256 MiB | 82.5, 81.5, 74.3 | 163.9, 149.4, 148.0 | 125.1, 112.5, 115.6 |
| Uniform | 1 GiB, 4 s | | 120.3 | 114.8 |
| Zipf 1.1 | 256 MiB | 260.6, 272.1, 237.6 | 264.3, 279.4, 254.6 | |
| Zipf 1.1 | 1 GiB, 4 s | | 253.3 | |

The block cache holds about a third of the small volumes and a tenth of the large ones, which is how qvol
exceeds the disk. With `block_cache_size=0` it read 101k, 121k and 103k/s, and fio on the same files 125k,
105k and 113k/s.

One wrong turn: on restarted nodes the fix seemed to gain nothing (48k/s). Many reads were remote there,
because controllers take seconds to return to their frontends. Measure on a new cluster.

## Volumes whose table does not fit in memory

45 replicas of 200 GB have 36 GB of table, and the cache holds 128 MiB of it. A uniform read then costs two
disk reads, one after the other, so **half of the disk's rate is the limit**. With both caches set to 0, which leaves
128 table pages, qvol read 63k, 70k and 74k/s at 1.8 disk reads each. That is 113k to 133k disk reads a second,
where fio on the same files made 128k, 122k and 112k.

Not built:

- A denser cache. The checksums alone are 9 GB for such a host.
- Checksums next to the data. Blocks would no longer be aligned, and each write would touch two.
- Reading the table and the data at once. It saves one disk latency, but the side is not known before the
  table is, and a wrong guess or a hole costs a third read.

A stream of large reads now loads the table 8 MiB ahead. With `table_cache_size=0` that cut the disk reads
for each MiB from 8.0 to 4.3, and changed the rate at depth 1 by less than the noise (898, 888, 895 MiB/s
before; 937, 792, 839 after).

## Zipf reads: 300k/s is missed

The same build gave 213k/s in the earlier comparison and 238k to 272k/s here, so most of the difference is
the machine's. A read costs an event loop 8.7 µs, and each node has one loop, so three nodes stop at
345k/s. They are about 80% busy, since 8 volumes spread unevenly over them.

| Part of the event loop's time | Share |
|---|---|
| Sending replies, of which 11 points are waking the client | 18% |
| Receiving requests; the client sends each by itself | 12% |
| Disk reads, for 13% of the requests | 17% |
| Confirmations over TCP | 5% |
| Copying data in user space | 7% |
| The rest of user space, with no function over 3% | 34% |
| Other kernel time | 7% |

| Change | Result | Decision |
|---|---|---|
| One copy less for a cached block; a pair of nodes choose each other for confirmations | With the prefaulting, 1 to 7% (table above) | Kept |
| Two confirmation rounds in flight instead of one, depth 32 | 205k, 241k, 244k against 242k, 199k, 235k | No difference |
| The same, depth 4 | 100k, 102k, 89k against 85k, 88k, 88k | Kept |
| Eight rounds, depth 4 | 96k, 97k | Rejected |

Sending replies from another thread would raise the rate, but also the CPU for each read, which the guests pay.

## Large reads

One volume reads at 1,888 MiB/s in 1 MiB requests at depth 8, and fio on such a file at 2,193 MiB/s (one run each).
`qemu-img convert` of 1 GiB to a null device takes 0.53 and 0.62 s (before: 1.21 and 0.72 s),
and `nbdcopy -C 1 -R 16` 0.75 and 0.83 s.
In the latter the event loop is 90% busy, half of it in `sendmsg`. With its default queues `nbdcopy` takes
0.6 to 1.5 s; in the slow runs the node is under half busy and no read is hedged.

A later run of `qemu-img convert` into a file took 2.7 s, and direct reads, block status calls and punches were
suspected. It was the destination: the page cache grew into pages that the hypervisor had taken back. On two
machines the first copy took 2.9 and 5.5 s, a second into the pages just freed 0.73 and 0.85 s, and one to a null
device 0.67 and 0.78 s. From a cached local file, without qvol, it took 2.7 and 1.8 s. The benchmark now times the null device.

## Partial writes

The frontend has one write to a block in flight. Whole-block writes that queue behind it already collapsed,
but each partial one took its own round trip, so a hot block built a queue. Now they merge into a patch of up
to 16 parts, and a patch that covers its block needs no read.

`qvol bench --duration 1s` on 8 filled volumes of 64 MiB, zipf, depth 16:

| Writes | Before, 1,000/s | After | p99 before, ms | p99 after |
|---|---|---|---|---|
| 512 bytes | 38.5, 32.2, 32.8 | 42.4, 44.1, 43.0 | 16.1, 21.2, 24.1 | 5.7, 9.1, 11.6 |
| 4 KiB, unaligned by 100 bytes | 24.6, 19.1, 17.7 | 28.3, 26.5, 26.8 | 28.0, 35.9, 38.7 | 8.6, 9.8, 9.2 |
| 4 KiB, aligned | 56.8 | 54.8 | 11.3 | 5.8 |
| 70% reads | 101 | 110 | 10.1 | 4.2 |

An unaligned write changes two blocks, so half of the aligned rate is its limit. Its median rose from
2.9 to 3.9 ms to 4.3 to 4.6 ms, as the wait is now spread over all blocks. The "after" builds include the
prefaulting, and those of the second and third runs also changes to the write path.

## Memory

The load: 45 volumes of 200 GB at depth 256 each, first with 16 KiB reads and writes, then with scattered
4 KiB writes. Other programs ran beside it. Each run has the range of its three nodes:

| Build | Peak RSS, MiB | RSS after the load, MiB |
|---|---|---|
| Before | 846 to 857 | 401 to 438 after 35 s |
| With prefaulting and heap trimming | 889 to 918; 964 to 977 | 246 to 265 after 35 s; the second run was still sweeping when it ended |
| Also shrinking the block cache; writes scattered over 8 GiB of each volume | 796 to 807 | 30 to 31 after 24 s |

The first two figures after the load may include unswept writes too. What an idle node kept was glibc's heap:
in one node 99 MiB were resident and 9 MiB in use, since glibc returns only the end of the heap. The control
thread now calls `malloc_trim` whenever the process has used under a tenth of a core for 5 s.

The limits of the WAL's buffers, the two caches and the reads add up to 896 MiB without the heap. So the
block cache now yields to buffers beyond `wal_size`. Arenas also free the chunks that they have not needed for
10 s, because guests that write every few seconds never let a node reach its idle timeout.

A soak's steady growth was no leak either: the caches kept the pages of deleted replicas, and grew instead of
reusing them.

## Start

A node read its whole WAL into one buffer, and the page faults took most of a start. It now reads through
4 MiB and copies only the frames after the checkpoint. A start with a swept WAL fell from 984 ms (one run) to 78
and 94 ms. A WAL that is all live gains nothing. The first version dropped everything after any obsolete
header, which would have torn a live frame that holds a guest's copy of that WAL; now the live frame must have ended.
