# The mapped layout

## The problem

On thin volumes, most writes are first writes, followed by trims and a deletion. Under the sparse files each of those is work
for the file system: 0.1.0 ran at 0.7 to 0.9 of Ceph's rate on them, and at 0.14 to 0.31 once its files were fragmented
(`real-size-rows.md`). The files also caused about ten faults: slow deletions, descriptors and inodes that run out, ENOSPC for an
overwrite, checkpoints that encode every summary, and a resync that reads a whole table. `docs/storage.md` describes the result.

## Decisions

**A B+ tree of runs, not a table of fixed entries.** A fixed table spends a page on each MiB that has one block, and 20 bytes on
each sequential block. A run costs 24 bytes plus 4 for each further block, wherever it is. So 9 TB of sequential data need
about 10 GB of map instead of 44, 200,000 scattered blocks need 7 MB instead of 800, and a discard is one run or one pointer.
Each pointer carries its subtree's highest version. That is the resync's summary, and needs no state of its own.

**Only what the maps refer to is stored as used.** Everything else is a *hold* in memory, which a start derives from the WAL and
the tails. The alternative, logging allocations and frees, has a leak for every path that drops a payload: a replaced entry,
a staged payload that is never logged, a failed write. Here all holds of a generation end with its checkpoint, whatever became of them.

**A write-back is a transaction.** It publishes nothing until its data is synced, so any failure abandons it whole. After that point
the checkpoint only repeats writes of buffers that it keeps.

**Bitmaps have two fixed slots.** Copy-on-write bitmaps would allocate from themselves. Their damage costs no replica, because
the maps determine them.

**One generation for each checkpoint.** The sparse engine merges all durable generations. That would make the pages that a
write-back needs unbounded, and a full disk must set them aside.

**Reads pin nothing.** A read that overlaps the start or the end of a write-back looks its blocks up again, and is repeated if they
moved. A checksum alone would not do: a guest can choose data with another volume's checksum.

**Tombstones are blocks of a hidden replica.** A file of their own would need compaction and the file system's free space.
As 1,024 buckets in a tree, they get checksums, allocation and crash safety from what exists.

## Against the sparse files

One 8-core virtual machine, both layouts in one binary, alternating, three rounds: median (range). The disk's own speed varied by a third.

Through NBD with fio, three nodes, ext4 with a journal on a loop device (`benchmarks/compare --thin --loop ext4 --volume-mib 128
--seconds 2`). The life cycles use the traced sizes. One sparse run was left out because a replica resynced.

| | Mapped | Sparse | Ratio | Ratio of CPU |
|---|---|---|---|---|
| Life cycle in order, MiB/s | 352 (314 to 354) | 155 (110 to 260) | 2.3 | 0.55 |
| At random | 335 (258 to 395) | 158 (99 to 180) | 2.1 | 0.52 |
| After scattered writes | 319 (306 to 349) | 137 (120 to 154) | 2.3 | 0.43 |
| 4 KiB first writes a second | 19.6k (13.1k to 21.9k) | 14.6k (14.3k to 15.1k) | 1.3 | 0.40 |
| 4 KiB overwrites, zipf | 26.9k (19.0k to 34.4k) | 24.2k (20.4k to 26.1k) | 1.1 | 0.94 |
| Uniform | 21.2k (16.7k to 22.4k) | 16.5k (14.2k to 17.1k) | 1.3 | 0.82 |

`engine_bench`, three engines on ext4 without a journal, requests a second for each. Overwrites and reads are on 4 volumes of 256 MiB.

| | Mapped | Sparse | Ratio | CPU, µs |
|---|---|---|---|---|
| 4 KiB first writes | 55.1k (49.2k to 60.6k) | 15.5k (15.1k to 15.9k) | 3.6 | 10.5; 67.7 |
| 160 KiB first writes | 2,883 (2,869 to 2,887) | 1,933 (1,685 to 2,154) | 1.5 | 92; 290 |
| Sequential first writes, 256 KiB | 2,015 (1,981 to 2,242) | 2,022 (2,006 to 2,137) | 1.0 | 99; 129 |
| 64 KiB overwrites | 7,748 (6,401 to 8,088) | 5,513 (5,225 to 5,908) | 1.4 | 46; 50 |
| 4 KiB overwrites, uniform | 21.6k (21.2k to 22.9k) | 21.7k (21.3k to 23.8k) | 1.0 | 21.3; 14.8 |
| The same, zipf 1.1 | 48.8k (46.3k to 49.3k) | 55.4k (55.2k to 56.9k) | **0.88** | 9.5; 7.1 |
| 4 KiB reads, table cache of 1 MiB | 33.2k (28.6k to 35.3k) | 20.7k (18.7k to 21.3k) | 1.6 | 21; 38 |

The sparse engine skips the write-back of a block that a later generation has replaced. This one does not, which may explain zipf.

## The open risks (one run each, one engine)

**Pinned space.** A disk of 3 GiB was filled, and all but a random quarter discarded. Overwrites of 256 KiB then ran at 1,447 MiB/s without
pins, at 1,404 and 1,488 with pinned pieces of 2.5 MiB and 256 KiB, at 765 with 64 KiB, and at 573 with 4 KiB. Without a long enough
extent, a write goes through the WAL. Classes keep small writes from causing that, but old snapshots of rewritten large data could.

**A clone's scattered writes.** After a volume was filled by scattered 4 KiB writes, sequential reads ran at 544 MiB/s, against 1,565
on sparse files. The risk is real, and nothing defragments yet.

**Overwrites in place** are bound by the disk. `moves_hot_blocks` writes a block that is overwritten again to new, adjacent space:

| Three engines | In place | Moved | Moved, with files of up to 4 times the data |
|---|---|---|---|
| Uniform 4 KiB overwrites a second | 23.7k | 30.7k | 35.1k |
| Zipf 1.1 | 64.8k | 68.4k | 67.7k |
| Sequential reads after the uniform ones, MiB/s (one engine) | 1,324 | 521 | not run |

It is off, because it trades reads of every aged volume for a gain that large volumes would not see. The third column is not kept.

After zipf overwrites in place, sequential reads ran at 650 to 790 MiB/s against 1,600 to 2,150 on sparse files, in six runs. The first guess,
fragmentation, was wrong: the device still got requests of about 1 MiB. A profile showed that each result was copied, as it is while the I/O arena
exceeds 64 MiB. Pages that waited for adjacent ones could each pin a chunk of it, so they are now on the heap.
Those reads then ran at 1,494 MiB/s (one run). The figures above are from before that change. Repeated after it, the reads of scattered
and of moved blocks were as slow as before (496 and 460 MiB/s), and the longest call under zipf writes was still 9.8 ms.

## What each change gained

| Change | Without | With |
|---|---|---|
| One sync for the large writes in flight, instead of a durable write each (one run) | 160 KiB first writes 2,146 a second; 64 KiB overwrites 7,114 | 2,837; 9,383 |
| Small first writes go straight to new space when the WAL's queue is long | 4 KiB 51.3k a second at 8.3 µs; 32 KiB 9.9k | 55.6k at 10.2 µs; 13.3k |
| A start reads only the live WAL (both layouts; one run) | 290 to 300 ms after large writes | 20 to 40 ms |

The lookup for those first writes took a tenth of a saturated shard's profile under pure overwrites. After 16 overwrites in a row, a replica now looks up only every 16th write.
For `uniform-write` on tmpfs of an idle machine, the three shards took 32.4, 31.0 and 32.1 µs for a write, against 35.8, 32.8 and 33.4. That build also [decoded without a copy](io-threads.md#the-cpu-of-large-writes), which was 0.6% of the profile.

The longest call of the engine is 1.3 to 2.0 ms in steady large writes and reads, but 9 to 12 ms in runs whose memory still grows.
Timing its parts showed two causes. Dropping a generation's overlays took 3 to 4.5 ms, and is now done in steps. Single calls of
9 ms remain in the write-back and the WAL; they match a first access to a huge page (`read-path.md`), which is not confirmed.

## Left out of the plan

**A delta log for the map.** An overwrite in place needs its leaf anyway, to find the address. A delta log would read the leaf a second time to merge,
and save only its write, which copy-on-write already makes part of a large one. A million scattered first writes with a table cache of 4 MiB
wrote 8.9 KB each to the device, against 14.4 KB on sparse files. A map of gigabytes was not measured.

**A cache of locations apart from checksums.** Runs make the whole map of sequential data a quarter as large, so the default cache covers
about 110 GB. Beyond that a read still takes two disk reads in a row.

**Second copies of interior pages.** One bad root makes a whole replica's blocks unreachable, where the sparse table loses 32.
That matters only for `qvol volume recover` from a last copy.

## What went wrong

- A lost last page first stood for corrupt blocks up to 8 TiB, so a recovered volume never finished its resync. The simulator found
  that. Pointers now hold the end of what was written.
- A read that found a bad page was answered as corrupt before its replica was in doubt.
- Small first writes beside the WAL doubled a record's latency on a slow disk. They now need a healthy device and no light guest.
- Discards of unwritten blocks on a full disk could take the room that overwrites need in the map.

## Snapshots

No format change is needed. A leaf orders runs by block and version, and runs may overlap (a unit test stores such a leaf). A pointer
counts the data blocks of all layers. What remains is code, all of it given the cuts and dead ranges of the replica's config:

- `Overlay` keeps one set of disjoint runs for each layer.
- `merge_leaf` calls `merge_runs_with` once for each layer, after dropping released dead ranges. So an overwrite in place, and a free,
  happen only within a layer. `pack_leaves` clips the runs that cross a page's end, and `find_discard` applies only to a volume without cuts.
- A lookup keeps the highest version at or below its cut that no dead range hides. The shortcut of block status for a subtree that is
  all data needs a flag for overlapping runs; `has_corrupt_block` has seven spare bits.
- Releasing a cut is a `TreeUpdate` with an empty overlay over the subtrees whose highest version is above the cut.

All layers of one block must fit in a leaf, which allows 169.

## Migration from the sparse files (designed, not built)

The checkpoint of format 3 can hold the sparse engine's `RestoreSummary` and `RestoreSyncedFiles` mutations, and both engines share the WAL.

1. At the start, record format 3, and let the sparse engine write back its WAL and write a checkpoint, with the tails' payloads embedded.
   Then write a checkpoint of format 3 with the same salt, WAL point and mutations, empty roots, and for each replica a *copy cursor*
   of 0 in `StoredLayout`. Format 3 with a checkpoint of version 2 means that this step is repeated. Remove the reserve file.
2. A lookup at or after the cursor first takes the old table's values as runs, and merges the tree and the overlays over them. They
   are versions like any other. Their addresses lie above 2^48, and name the side and the block. The tree never holds such an
   address, so nothing is overwritten in place or freed there.
3. A background task reads the old blocks from the cursor on, verifies them, and logs them as repairs at their own versions: data,
   discards and corrupt blocks alike. A repair never replaces a newer version, and repeating one is harmless.
4. A generation records how far its repairs reached. Its checkpoint stores that as the cursor. Only then are the old files punched
   below it, and removed at the end. A start punches below the cursor again.
5. The task waits while a generation's worth is copied and not yet punched, so it needs about twice the WAL of free space. `Space` counts
   what the file system frees within 2 s. On a disk with less, overwrites of blocks that are not copied yet need new space.

The old files' damage rules apply until they are removed. `qvol disk check` is `MappedEngine::check_space` on a disk that is not
serving; it should skip the writes of `open`.
