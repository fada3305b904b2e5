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

Random trims of such sizes, each followed by a write, still fragmented it, because those writes took the empty regions.

| Option | Result |
|---|---|
| A payload with several extents | Needs a new format of the WAL, and the reads would stay scattered. Not built |
| Compacting partly used regions | At 75% full, it moves about three blocks for each that it frees. Not built |
| Treat a write to discarded blocks as an overwrite, and put it in gaps | Chosen. A later first write of 256 KiB takes 261 KiB instead of 574, and its read 1.0 requests instead of 4.8 |

The price is that a trim and write of 160 KiB now takes 354 KiB instead of 215. The rewriter leaves a quarter of the free space in empty regions; with an eighth, the test's new volume had 18 extents instead of 16.

## The longest call

Samples of `perf` were matched to each call of over 1 ms.

| Cause | Change |
|---|---|
| A call freed 4,096 runs or ranges, and a range can span 120 regions | It counts regions, 600 to 1,700 by the write-back's depth. Memory is freed while the checkpoint waits for the device |
| All writes of `space` were built in one call | They are built as they start |
| Each page was an aligned allocation, and the benchmark's disk shared that heap | An arena for each write-back, and size classes in the benchmark |
| `malloc_consolidate`, after thousands of frees | Left. `glibc.malloc.mxfast=0` gave 1.0 and 3.1 ms against 2.2 and 1.1, which is noise |
| The first touch of a huge page, up to 6 ms on a busy virtual machine | Left |

With `--divisor 8`, side by side on a busy machine, these changes together took the longest call from 2.9 to 2.2 ms at 6,000 writes a second, from 7.0 to 1.1 ms at depth 256, and from 5.7 to 1.7 ms in a deletion.
An overwrite's CPU fell from 57 to 46 µs. That includes copying a page's unchanged pointers at once.

The machine matters more. At full size, the same code had calls of 2.6 ms on an idle machine, and of 24 ms at a load of 60. So the earlier figures, 5.9 to 13.9 ms and 33 to 41 µs on a busy one, do not compare with the present ones.
The remaining calls of 2 to 3 ms at full size were not profiled on an idle machine.

## Snapshots

A leaf with overlapping runs was searched, and then scanned from its start. Now it is only scanned. In two noisy pairs, 32 snapshots cost 1.34 and 1.73 times the CPU of a read before, and 1.17 and 1.66 after.
On an idle machine it is 1.11 to 1.21 times. An index of a leaf's long runs would replace the scan by a search with about as many cache misses, and was not built.

## Against the sparse engine

On tmpfs, a node appended its zipf writes although the write-back kept up. Growing the files took 1% of the profile, and the rewriting ran during the next load, so that 1 MiB writes seemed to have regressed too.
Now a burst also needs [the write-back to have fallen behind](appended-overwrites.md#when-a-burst-starts-to-append). On a virtual disk, uniform writes still reach 58,000 to 61,000 a second, against 31,000 to 36,000 in place.

`benchmarks/cpu` on tmpfs, in µs of CPU for each request over three nodes: medians and ranges of four alternating rounds on a busy machine.

| | 0.2.0, sparse | Before | After |
|---|---|---|---|
| `zipf-write` | 90 (82 to 104) | 97 (90 to 113) | 97 (71 to 154) |
| `zipf-read` | 57 (49 to 65) | 48 (47 to 62) | 53 (46 to 57) |
| `large-write` | 13,300 (12,900 to 13,600) | 15,000 (12,900 to 24,100) | 13,400 (12,500 to 14,700) |

Seven more rounds gave 39,200 zipf writes a second for the sparse engine and 40,500 for this one, at 91 µs each. For zipf reads it was 68,000 at 45 µs, and 74,100 at 35 µs. The ranges of the rates overlap.

The engine's largest costs in a shard's profile are now its two copies: to aligned memory, and into the WAL's stamped sectors. The sparse engine made both too. Removing the first needs aligned buffers from the links and from NBD.

## Equal versions with other data

A repair can change only a block's data: a torn or zeroed block may match its CRC32C of an earlier format. So no such checksum counts as proof that a cached or rewritten block is unchanged.
Seeds 202, 231 and 550 of the crash test had shown that, and are a test of their own. Its generator still draws such repairs, and seeds 10,000 to 10,399 of all six variants passed.
