# A revert of the machine after a restore of its data directory is not detected

Found by an independent model-run test of the operator's tools.

**Symptom.** node4's data directory is restored from a snapshot, and its replicas stop voting. Its whole machine is then
reverted to the same state. It and a stale member serve a block's old data, although that member witnessed node4 between
the reverts. 3 of 3 runs on both faac96d and a0c45fb.

**Cause,** from reading the code. After the restore, `startup.rs` gives the disk a random alias. Later witnesses and the
marker follow only that alias. The snapshot's history lacks it, so `has_id` ignores their evidence.

**Suggested fix.** Durably advance the original id's marker before an alias starts, and let an aliased position carry
the original id and the boot from which it branched. No fix was tried.

**Test.** `repeated_reverts.second_revert.after_restore`, an expected failure.
