# A restored copy can be deleted beside a tombstone

**Found by** an independent model-run review of the rule that only a replica's own quorum deletes it. It was not reproduced.

**Symptom.** Two replicas of a deleted volume are restored and in doubt, and the third host has the tombstone. After `volume recover` from one copy, the other is deleted, although it may be newer.
If the hosts are restored one by one while others run, which the runbook forbids, both can be deleted.

**Cause.** A replica obeys the tombstone once its remaining voters are no quorum (`shard/rollback/deletions.rs`). A recovered voter counts as absent, and a voter that has once answered so is not asked again.

**Open.** No fix was tried. Proposed: count only the absences of one pass, and only those of voters that have the tombstone.

**Test.** None.
