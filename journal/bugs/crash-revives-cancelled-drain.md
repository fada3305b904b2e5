# A cancelled drain returned after a crash of its host

**Found by** an independent model-run test of the operator's tools.

**Symptom.** All nodes crashed right after `host drain --cancel`, and the host started 8 s after the others. It was draining again, and lost its replica.

**Cause.** The cancellation removed the intent before the host had reported its cleared flag. The reconciler saw a silent host with the flag and no intent, and took that
for a drain that the store had lost.

**Fix.** The transaction that removes the intent also writes the host's new record. The reconciler reads the store again before it restores the drain of a silent host.

**Rejected,** by reasoning: dropping the restored intent when the host returns with a newer flag. Its replicas would have moved by then.

**Tests.** `cancelled_drains.all_hosts_crash_after_cancel` and `crash_does_not_revive_a_cancelled_drain` in qvol-catalog fail without the fix.

**Cost.** One more call to the host for each cancellation.

**A limit.** The drain resumes if the store is lost while every node that has saved the cancellation is down, until one returns:
`cancelled_drains.store_loss_without_witness_of_cancel`. The running nodes then have the same state and inputs as after the loss of a dead host's current drain, which they must resume.
