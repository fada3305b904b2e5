# Noticing an old file of a replica, and surviving I/O errors

A table and its block files, restored from a backup, served old data as current. A truncated file stayed `healthy`.

A table sector has room for the number of its sweep, so a start reads one page for each replica. A block file has no room.

| Option for block files | Result |
|---|---|
| Verify a few recently written blocks | Rot in those blocks looks the same. Rot on two replicas would stop a volume that a repair could have saved |
| Modification time, or an extended attribute | `cp` sets a new time, and keeps the target's attributes |
| A trailer page beyond the largest volume | Every file would be 8 TiB long, which breaks copies that are not sparse |
| One more byte of length for each sweep | Chosen. Exact in both directions, and no read at start |

The length costs a journal commit for each block file and sweep, and a background sync for a file that only large writes used.
With 256 KiB sequential writes the engine's rate fell by 0 to 4%, and its CPU rose by 3 to 10% (three pairs, on a busy machine).
Overwriting a file without truncating it keeps its length. Checksums still make each old block corrupt then.

The finding goes into the checkpoint before the first sweep, which could overwrite the evidence. Logging it in the WAL first
could deadlock, because a full WAL needs that sweep.

## I/O errors

A failed write loses nothing while the overlay and the WAL hold its data, so it is repeated. After a failed sync of a table, the
pages that were new to it count as not stored again: the file may still hold their discarded content.

Never giving up would let one file hold the checkpoint, and leave a dead disk in its volumes for `replace_delay`. So errors that
last 10 s cost the replica. The first version skipped the repetition for a deleted replica. Random crashes showed that a deletion
that is not yet durable brings it back, in doubt.
