# An `mv` that is interrupted at the WAL needs `recover`

**Found by** an independent model-run test of f45c41b, which introduced it.

**Symptom.** On three running nodes, every file but `wal` is moved to another file system, and one block is written. After 16 s the nodes are stopped, the files moved back and the nodes started.
All replicas stay in doubt, which breaks BR4, although the files and the WAL are complete: `recover --from` has the write.
3 of 3 runs in the sparse layout, against 0 of 3 on 0f45742, which replays the WAL. One run in the mapped layout passed.

**Cause, by reading.** The failed sync becomes a durable damage record, although the checkpoints are unlinked too, so that no WAL entry was dropped.

**Suggested fix.** [Blocking the shard](checkpoint-drops-writes-to-unlinked-files.md).

**No fix was tried.** f45c41b stays, because [its old bug](interrupted-move-unlinks-open-files.md) lost writes while status and `ok-to-stop` reported no problem.

**Test.** `unlinked_files.move_is_interrupted_at_wal.late_stop`, an expected failure. `.immediate_stop` passes.

**Fixed later.** A moved file blocks the shard, and [no failed write records damage](../failed-writes-mean-absence.md). `.late_stop` passes.
