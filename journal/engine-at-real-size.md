# The engine's CPU, and its costs at 9 TB

**Problem.** With a map of 10 to 55 GB, an overwrite read and wrote several pages, a resync moved under two blocks for each query, and free space fragmented for good. `docs/storage.md` has the current figures.

## CPU

`engine_bench --engines 1 --volumes 8 --volume-mib 128 --depth 32` on tmpfs, in µs of the whole process for each write, which includes the kernel's copies. Three alternating runs at a load of 100 to 200.

| | Zipf 1.1 | Uniform |
|---|---|---|
| Before | 7.3, 8.2, 8.1 | 15.7, 11.1, 10.4 |
| A write-back copies a leaf's unchanged runs without decoding them | 6.6, 8.3, 7.1 | 9.8, 7.9, 8.5 |
| Also overlays in flat arrays, reused batches, and no read of the eventfd | 5.6, 4.7, 7.7 | 8.8, 8.0, 8.0 |

The largest part that remains is the copy to aligned memory. In a node at 2,000 writes a second, the engine's own functions had 5% of the profile before these changes, and the submission to the device 11%.

Reads were not changed. Their profile is cache misses in the two caches and the leaf, and the copy of the result. With 32 snapshots, the linear search of a leaf takes 12% of it.
A search from the leaf's end would not help: a run of 64 blocks can start 78 entries earlier.

## Pages

`scale_bench --divisor 16`, sequential. The counts do not depend on the machine. The first three changes were measured only together.

| | Before | After |
|---|---|---|
| Interior pages stay cached, and are filled at a tree's end: requests of a read | 2.68 | 2.03 |
| Also one copy at level 1, and groups for pages: reads; KiB written for each overwrite | 1.99; 25.3 | 1.55; 21.7 |
| A query for changes loads 64 leaves first: queries for 625 blocks | 397 | 10 |

The first prefetch waited only for its last page, three times. A page that arrived later ended the scan after 5 blocks.

## Free space

`scale_bench --free-space`: a disk of 40 GB that is 75% full, after 250,000 overwrites of 64 to 256 KiB.

| | Always moved | In place once half of the free space is gaps |
|---|---|---|
| KiB written for those overwrites, which average 160 | 226, and 343 for the next 250,000 | 322, and 340 |
| KiB written for a first write of 256 KiB afterwards | 553 | 257 |
| Requests of its read | 5.4 | 1.0 |

Random trims of such sizes, each followed by a write, still fragment it: 574 KiB and 4.8 requests. A payload with several extents would help, and needs a new format of the WAL.
