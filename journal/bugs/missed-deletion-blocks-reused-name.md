# A replica that missed a deletion blocks the reused name on its host (open)

**Found by** an independent model-run test of b70f714, which introduced it.

**Symptom.** A volume is recovered twice, and every leftover is deleted. It is then deleted with a majority while one host is down, and its name is reused.
That host returns while the two hosts with the tombstone are down. It refuses handshakes by the plain name, which breaks BR3, and reports `name_conflict`, also while the store runs.
A host of the new volume opens the name. No wrong data was returned. 6 of 6 runs on 54b3182, and 0 of 2 on f45c41b.

**Cause, by reading.** `protocol/history.rs` exempts only abandoned volumes from the count of recoveries, and an ordinary deletion is not in `abandoned_volumes`.

**Suggested fix.** In `plan_tombstone`, also publish the deletion of a recovered volume with an absent member. Or ignore a rival that a current store lists neither as the owner nor as a rival.

**No fix was tried.** b70f714 stays, because [its old bug](name-opens-original-after-store-returns.md) returned old data.

**Test.** `deleted_recoveries.replica_returns_after_name_reuse`. `store_up` and `store_down` are expected failures. The controls `one_recovery` and `members_up` pass.
