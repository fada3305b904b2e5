# A destination escapes if its connection is reset before its source is fenced

Found by an independent model-run test of fences and migrations.

**Symptom.** The source's node is partitioned, the destination's TCP connection is reset, a successor fences the source,
and the migration completes. After the partition, the destination overwrites the successor's block, and the successor
gets EPERM. 2 of 2 runs on both cab3a93 and a0c45fb, and 0 of 2 without the reset.

**Cause,** from reading the code. `records.rs` drops the destination's record at the reset, so `fence_early_targets`
misses it.

**Fix, in part.** The controller remembers the dropped records of the writer's TCP targets (`lost_targets.rs`), and gives
the recent ones a conditional fence at a displacement or a handover. A migration that follows an aborted one leaves none.

**Cost.** A TCP destination, or a tool with the guest's options, that exits up to 60 s before a handover or the writer's
fault can leave a conditional fence. That refuses a post-copy migration to its address until `unfence`.

**Tests.** `unrecorded_targets.destination_is_reset_before_fence`, and the simulator's
`a_target_that_was_reset_before_the_fence_never_gets_the_role`.

**Second fix.** That fence stayed conditional, so the destination still wrote after its successor's exit, or while the successor's node was stopped. The frontend now
[tells a FIN from a reset](role-skips-reset-destination.md), which removes both escapes, and the cost above for a client that exits. The tests are
`unrecorded_targets.successor_exits_beside_reset_destination` and `missing_fences.reset_destination_writes_beside_stopped_node`.

**Open,** as an expected failure in `unrecorded_targets`:

- `destination_is_reset_before_takeover`: the list is in memory, and the controller usually runs on the writer's node. Keeping
  the record in the config was not tried: after each cancelled migration it would refuse deletes, and delay an older frontend's stop.
