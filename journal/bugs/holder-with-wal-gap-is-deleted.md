# The only holder of a write was deleted if it had lost a WAL batch

**Found by** an independent model-run review of [changed tests](../changed-tests.md). Commit 0406652 had removed the step of the test that showed it.

**Symptom.** After a rollback that no witness showed, the replaced holder of the lost commits was deleted with no alert, if its own WAL had a gap.

**Cause.** A gap can take a later config and leave the commits that followed it, so the commit index of such a replica was not compared at all.

**Fix.** The storage keeps the epoch and index of the last entry that a commit applied. If the replica's own config gives that index the same epoch,
the gap took no config that matters for it, and it is compared in place of the commit index.

**Rejected.** Comparing the commit index, as before 0406652. That keeps a replica, with a critical alert, whenever a gap takes a takeover (seed 14012412).

**Test.** `a_holder_that_has_lost_a_wal_batch_is_kept`, in the simulator, restored as it was.

**Cost.** About 25 bytes for each replica in a checkpoint.

**Left.** The gap itself can take the config of the lost writes' epoch, or leave them only in the tail. Then only a witness keeps the replica, as in
[the rollbacks that nothing shows](rollback-without-evidence.md).
