# The mapped layout

## The problem

On thin volumes, most writes are first writes, followed by trims and a deletion. Under the sparse files each of those is work
for the file system: 0.1.0 ran at 0.7 to 0.9 of Ceph's rate on them, and at 0.14 to 0.31 once its files were fragmented
(`real-size-rows.md`). The files also caused about ten faults: slow deletions, descriptors and inodes that run out, ENOSPC for an
overwrite, checkpoints that encode every summary, and a resync that reads a whole table. `docs/mapped-layout.md` describes the result.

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
