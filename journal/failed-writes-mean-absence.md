# A failed write means absence, never doubt

**Problem.** Replicas went into doubt after 10 s of failed write-backs, or 10 minutes of failed WAL writes. Four bugs came from those timers
([one](bugs/wal-outage-damages-idle-replicas.md), [two](bugs/wal-outage-damages-written-replicas.md), [three](bugs/interrupted-move-needs-recover.md), [four](bugs/unlinked-file-stalls-other-volumes.md)).
Each time, an outage of two disks needed `recover`, although nothing was lost.

**Why nothing is lost.** All I/O is direct, and the WAL keeps a change until a checkpoint has succeeded. A failed write-back is repeated from its start, so it never trusts a sync that follows a failed one.

| Option | Result |
|---|---|
| Longer timeouts | The same bugs, later |
| Retry without a limit, and only count as absent | A written replica would wait for `replace_delay` instead of 10 s |
| Retry without a limit, and answer `Lost` from memory after 10 s | Chosen. A majority replaces the replica, and without one it votes again after the outage |

The last already existed for the WAL. It now covers the write-back: the replicas with changes to write back, and all once the WAL is full.

**Moved files.** The link check in each sync turned an unlinked file into a failed write, and so into doubt. Now the checkpoint's write compares each name with its inode, so the WAL is never trimmed past a moved file.
One watch in the node (`disk_watch.rs`) replaces three, and blocks the shard within 0.1 s.

**Cost.** The sparse layout could give up one replica's files. Now one sector that stays unwritable stops all checkpoints, and every replica of the disk is replaced. Drives remap a sector when it is written, so such a drive is failing anyway.

**Tests.** `io_errors` and `mapped_files` in `qvol-storage`, and the regression cases `wal_outages` and `unlinked_files`.

**A punch and a growth sync the data file too.** An independent model-run review found that their failure did not repeat a running write-back, whose own sync then succeeded over dropped writes.
On the simulated disk, acknowledged blocks were corrupt after the checkpoint. The write-back now starts again (`failed_sync_of_a_punch_at_any_step_of_a_write_back_loses_nothing`).

**All files share the device's cache.** A second model-run review found that listing the requests that sync a data file was still too narrow. `failed_syncs` has a disk that drops one file's unsynced writes when another request fails.

| Failed request | Result before | Now |
|---|---|---|
| A write of the WAL, during a write-back | Unreadable pages of the maps | Any failed write, sync, punch or allocation repeats the checkpoint's stage |
| The extension of `space`, while the groups are written | 1,536 leaked blocks | The same |
| Every growth, beside a write-back of over 2 s | The write-back was repeated for ever, and nothing reported it | It counts as a failure of the write-back, so the replicas are replaced |
| The sync of a punch or growth, with `ENOSPC` or `ENOMEM` | By reading: no repetition | It is a device failure. No test |

**Completions are unordered.** A failure that was reported only after the success of a later sync found the checkpoint or the staged payload already counted as durable.
`SyncBarrier` now reports a successful sync only once every flush that started before its completion has completed, so the rules above see the failure first.
A large durable payload is written as pieces and a sync, and used to ignore other requests' failures. It is now checked like the others.

A single write with `RWF_DSYNC` is not held. It would make each commit wait for punches and allocations, and a device that loses such a write has broken its own acknowledgement,
which `docs/storage.md` treats as damage. The delay of the held syncs was not measured on a device.
