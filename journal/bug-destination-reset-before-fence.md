# A destination escapes if its connection is reset before its source is fenced

Found by an independent model-run test of fences and migrations.

**Symptom.** The source's node is partitioned, the destination's TCP connection is reset, a successor fences the source,
and the migration completes. After the partition, the destination overwrites the successor's block, and the successor
gets EPERM. 2 of 2 runs on both cab3a93 and a0c45fb, and 0 of 2 without the reset.

**Cause,** from reading the code. `records.rs` drops the destination's record at the reset, so `fence_early_targets`
misses it.

**Suggested fix.** Keep the record of a TCP client with the writer's ID that closed without `NBD_CMD_DISC`, and give it
a conditional fence at the displacement. No fix was tried.

**Test.** `unrecorded_targets.destination_is_reset_before_fence`, an expected failure.
