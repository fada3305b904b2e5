# Storage: scattered first writes into thin volumes

Uniform writes into 45 nearly empty volumes of 200 GB reached 12k a second, half of the rate on filled
volumes. The guess was the disk: each write needs a block and a new table page, so six requests for three
replicas, of the 75k to 87k a second that the disk takes. That bound is real, but a profile showed worse:
**1.2 to 1.8 ms of CPU for each write**, 17 to 25 cores, most of it below `ext4_mb_regular_allocator` in
io_uring's worker threads.

ext4 sets aside an aligned range of up to 8 MiB around each write into a hole. Ten thousand writes use up
all such ranges of 80 GB, and from then on every allocation searches all block groups. This is also the
cause of the false `ENOSPC` in [storage-layout.md](storage-layout.md).

| Option | Verdict |
|---|---|
| Drop the reserved ranges now and then, by closing or punching the file | Not built: the blocks would still lie 8 MiB apart, and leave no large free range |
| `fallocate` linked to each write | Not built: one thread wake-up for each block, and no merging |
| A log of table changes instead of new pages | Not built: it only postpones the page writes, and changes the format |
| **`fallocate` for up to a few hundred blocks in one request, ahead of their writes** | ext4 reserves nothing around it. The blocks are adjacent, so the block layer merges their writes |

Compact allocation gives up the contiguity that the reserved ranges are for. So it applies only while an
extent of 64 MiB holds less than 1 MiB, which displaces at most 1/64 of an extent that fills at random. The
later reading speed of such an extent was not measured. Other file systems skip the request.

## Measured

Three nodes on one disk with about 70 GB free, 45 volumes, 4 KiB at depth 16 each. These runs did not
alternate and are few, because deleting one run's files keeps the disk busy for a minute.

| Build | Client | Writes/s | CPU per write, µs | Device writes per write | p99, ms |
|---|---|---|---|---|---|
| Before | `qvol bench`, 10 s | 12,208 | | | 103 |
| Before | fio, 5 s | 13,853 | 1,246 | 4.1 | 111 |
| Before, with batched sweeps | fio, 5 s | 13,671 | 1,814 | 4.3 | 451 |
| After | fio, 6 s | 21,445 | 210 | 0.95, and 4.8 merged | 73 |
| After | `qvol bench`, 10 s, verified | 19,254 | 297, with the read-back | | 89 |

The short runs before the change end with part of their writes unswept. In the last run the nodes peaked
at 642 to 695 MiB.

## The limit

Each write still moves 36 KiB on the three replicas: the WAL, the block and a table page. The profile is now
flat: 61% in the event loops, 31% in `fallocate` and other worker requests, and no call path above 4%. A host's
peak of 6,000 replica writes a second is a third of what each node took here with a third of the disk.

## Holes in extents that are not sparse

First writes into volumes of 1 GiB cost 214 µs of CPU each, on three nodes. 37% of that was in io_uring's kernel threads:
a write that has to allocate cannot run inline, the sweep starts dozens in one file, and a third of those threads' time
was spent spinning on the file's lock. Another 19% was the first touch of the buffers, which a node pays once, and
which the prefilled benchmark pays during its fill.

| Option | Verdict |
|---|---|
| `fallocate` these blocks too | Not built: a file that fills at random would consist of single blocks |
| Allocate 64 KiB or more at a time | Not built: a volume would take up to 16 times its data |
| Fewer kernel threads for the ring | Not built: WAL writes and syncs use them too, and would queue behind the sweep |
| `RWF_NOWAIT`, and one `io_submit` by a worker for the writes that it refuses (`22a5a5f`, reverted) | One thread allocates, and the layout is the same |

8 cores, 8 empty volumes of 512 MiB, uniform writes at depth 32 for 5 s and their sweep, alternating:

| | CPU per write, µs | Writes/s |
|---|---|---|
| Before | 214, 251, 245 | 18.5k, 11.8k (a slow phase of the disk), 19.2k |
| After | 194, 184, 189 | 18.8k, 18.9k, 18.3k |
| Prefilled, one run | 111 | 20.5k |

Three pairs with volumes of 1 GiB gave 243, 236 and 248 µs before and 220, 222 and 186 after; in the last, the rate
was 10% lower and the p99 114 ms. What remains above the prefilled figure is ext4's allocation of each block, about
10 µs a copy, and the first touch.

It was reverted. A ring holds the directory's lock until its writes end, but AIO writes of a killed process can
outlive the lock ([finding 22](audit.md)), and could then overwrite newer data. A second attempt would need a lock on
each block file, which a write in flight keeps open.

## Discarding a full volume

One run on a fully written volume of 6 GiB, with three replicas on a disk that is mounted with `discard`.
The discard returned after 9 ms. The 18 GiB were free after about 4.3 s, which is 1.4 GiB/s for each node and
would be 2.2 minutes for 200 GB. Another volume at 500 writes a second saw a p99 of 21 ms and a maximum of
30 ms over 10 s.
