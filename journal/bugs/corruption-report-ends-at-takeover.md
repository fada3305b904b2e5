# `data_corrupt` cleared at a takeover while the block still gave EIO

**Found by** an independent model-run test of the operator's tools, by restarting the guest on another node.

**Cause.** Only the controller's memory held the failed reads. Replicas record and recheck the corrupt blocks that a scrub or a resync finds, which tells any
controller, but they did not record those that a read finds.

**Fix.** They record those too, and a new epoch makes the recheck due at once. It costs one WAL sync for each read of a corrupt block.

**Test.** `status.corrupt_data_after_takeover`.
