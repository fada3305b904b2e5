# With an unlinked file, status reports serving replicas as unreachable

**Found by** an independent model-run test of f45c41b, which introduced it.

**Symptom.** Two nodes have an unlinked file of one volume. Another volume serves writes, but is reported as critical: "unknown, no controller confirms a majority".
Status says that each host's disk "hangs or has failed", and advises replacing it. `recover` and `delete` still refuse correctly. 2 of 2 runs, against 0 of 2 on 0f45742. Both layouts show it.

**Cause.** `shard_actor.rs` reports the unlinked file as `is_hung`, while the shard keeps serving.

**Suggested fix.** [Blocking the shard](checkpoint-drops-writes-to-unlinked-files.md), or a separate cause in `diagnosis.rs`.

**No fix was tried.** f45c41b stays, because [its old bug](interrupted-move-unlinks-open-files.md) lost writes while status and `ok-to-stop` reported no problem.

**Test.** `unlinked_files.status_of_unaffected_volume`, an expected failure.

**Fixed later.** A moved file blocks the whole shard, so what status reports is true. A [pinned directory](../pinned-directory.md) refuses the move.
