# One bad page of the mapped layout lost a whole replica, or tombstones

**Found by** a model's review of the documented limits.

**Symptom.** If the root of the last copy's map was bad, `recover` gave a volume whose blocks were all corrupt. One bad page of the
tombstones' buckets, or of their map, lost those tombstones.

**Cause.** Each page had one copy, and only it knew the addresses below it.

**Fix.** An interior page, and each page of the tombstones' map, is written to two adjacent addresses. One request reads both. A bad
copy still puts the replica in doubt, and `recover` uses the other. Each bucket of tombstones is stored twice.

**Rejected.** A copy of the root in the checkpoint covers only one level, and each level loses equally much on average. Rebuilding a
page from its children would read all maps of the disk.

**Left.** Pages that an earlier version wrote have one copy until they are rewritten, and so has a page for which 512 gaps of free space
hold no two adjacent blocks. A bad leaf still loses its own blocks, as a bad table sector does.

**Tests.** `mapped_damage::replica_with_a_damaged_root_is_recovered_whole` and `one_damaged_page_loses_no_tombstone`.

**Cost.** 4 KiB more for each interior page that a write-back changes, and twice the space for tombstones.
