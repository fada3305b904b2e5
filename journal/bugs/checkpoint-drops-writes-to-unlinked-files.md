# A checkpoint drops acknowledged writes to unlinked files

**Found by** an independent model-run test of f45c41b, which is an incomplete fix.

**Symptom.** On three running nodes, the replicas' files are moved to another file system, and one block is written. After 16 s the nodes are stopped, the files moved back and the nodes started,
as the runbook says. All replicas are in doubt. After `recover` the block has its old data, or gives EIO in the mapped layout, which breaks BR1.
2 of 2 runs in each layout, also on 0f45742. 0 of 4 with a stop after 0.5 s, or without the write.
On 54b3182, 7 of 7 mapped runs and 5 of 7 sparse runs lost the block. In the other two, `recover` had the write.

**Cause, by reading.** Once a replica is damaged with `has_lasting_io_error`, `needs_intact_files` is false, and the checkpoint drops its WAL entries.
So the failed sync postpones the loss by 10 s. Syncs in the mapped layout have no such check.

**Suggested fix.** Block the shard, as `wait_for_wal` does, so that no checkpoint follows and no doubt is recorded. The node's other replicas would then stop answering.

**No fix was tried.** f45c41b stays, because [its old bug](interrupted-move-unlinks-open-files.md) lost writes while status and `ok-to-stop` reported no problem.

**Test.** Both variants of `unlinked_files.only_block_files_are_moved`, expected failures.

**Fixed later.** A checkpoint first compares every name with its inode, and the [directory is pinned](../pinned-directory.md). The `unlinked_files` and `moved_directories` cases pass.
