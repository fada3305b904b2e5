# A conditional fence is lifted while the successor runs

Found by an independent model-run test of fences and migrations.

**Symptom.** A fenced guest migrates away from a partitioned node. Its destination's TCP connection is reset and stays
idle. After the partition, it reads during the successor's own migration, or writes while the successor's node is
stopped for 5 s. It gets the role and overwrites a block, and the successor is fenced. Each in 2 of 2 runs on both
cab3a93 and a0c45fb, and 0 of 2 without the reset. The test covers the migration.

**Cause,** from reading the code. `find_migration_target` lifts the fence of the newest connection.
`must_await_exemption` returns false beside a silent writer.

**Suggested fix.** For the migration, lift no fence if two candidates have conditional fences. No fix was tried.

**Test.** `unrecorded_targets.conditional_fence_outlives_partition`, an expected failure.
