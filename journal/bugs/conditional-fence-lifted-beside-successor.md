# A conditional fence is lifted while the successor runs

Found by an independent model-run test of fences and migrations.

**Symptom.** A fenced guest migrates away from a partitioned node. Its destination's TCP connection is reset and stays
idle. After the partition, it reads during the successor's own migration, or writes while the successor's node is
stopped for 5 s. It gets the role and overwrites a block, and the successor is fenced. Each in 2 of 2 runs on both
cab3a93 and a0c45fb, and 0 of 2 without the reset. The test covers the migration.

**Cause.** When the source's NBD_CMD_DISC arrived after the partition, `pass_on_fences` considered only connected and
recorded targets. The reset destination was neither, so its fence kept its exemption.

**Fix.** A fence with `has_target` that ends also passes on to the TCP clients that got a conditional fence while they
were connected. No stored field is added.

**Cost.** A destination that is killed during the partition looks the same. Its fence now refuses every guest with that
ID at its address until `unfence`, and not only a post-copy migration. If the fenced destination reconnects during the
successor's migration, the successor's destination gets EPERM, as beside any running fenced guest.

**Rejected.** Preferring a candidate without a fence in `find_migration_target`: once the fenced guest reconnects, the
successor's destination inherits its conditional fence, so both have one.

**Tests.** `unrecorded_targets.conditional_fence_outlives_partition`, and the simulator's
`a_source_that_disconnects_in_a_partition_fences_a_target_whose_connection_was_reset`.
