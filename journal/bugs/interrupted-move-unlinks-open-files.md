# An interrupted `mv` under a running node lost later writes

**Found by** an independent model-run test of the fix for [a moved WAL](documented-stop-leaves-node-running.md).

**Symptom.** On three hosts in turn, the replicas' files were moved to another file system and back, but not the WAL. Status listed no problem.
After a restart all replicas were in doubt, and `recover` served old data.

**Cause.** Only the WAL was watched. Write-backs went to unlinked inodes, and checkpoints then dropped the WAL's entries.

**Fix.** A sync of a replica's file fails if the file has no link, unless the node has removed it. The existing handling of failed syncs follows.
For idle replicas, the shard scans its open files when the directory changes, and for each `ok-to-stop`.
With an unlinked file, status reports `disk_unavailable`, and the disk does not confirm `ok-to-stop`. Its other replicas keep serving.

**Tests.** `moved_directories.interrupted_move` fails without the fix. In `qvol-storage`,
`sync_fails_only_if_another_process_has_unlinked_the_file` also runs syncs concurrently with the node's own removals.

**Limits.** For an unlinked checkpoint, or a data file of the mapped layout, there is only the report: their writes still succeed.
Neither check covers a file that is not open, or is moved within its file system.

**Open.** A later test found [a remaining loss](checkpoint-drops-writes-to-unlinked-files.md), and three regressions: [needless doubt](interrupted-move-needs-recover.md),
[a stall of other volumes](unlinked-file-stalls-other-volumes.md) and [a wrong status](unlinked-file-misleads-status.md).
f45c41b stays, because the old bug lost writes while status and `ok-to-stop` reported no problem.

**Cost.** One `fstat` for each sync, each opening and every 0.1 s, and one for each open file in a scan. Reads and writes have none.
