# An import that stopped at a corrupt block let the last replica pass

**Found by** an independent model-run test of [an earlier fix](import-spreads-defect-on-full-disks.md), which caused it. No release had it.

**Symptom.** On nearly full disks, one block of the old files was defective on all hosts, and the first replica's host stayed down for `replace_delay`.
All three replicas imported the block as corrupt and removed their old files, so it could not be put back.

**Cause.** The second replica stopped at the block before its turn. It then gave up its turn, as one that cannot read a block does, and the last replica remembers that.

**Fix.** A replica that stops at a corrupt block keeps its turn.

**Cost.** The last replica waits until the block is repaired or overwritten, as it does on disks with space.

**Test.** `imports.replica_that_stopped_at_a_corrupt_block_keeps_its_turn`.
