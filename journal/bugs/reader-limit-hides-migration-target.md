# Beside 16 readers, a fenced guest's destination escapes through a restart of its node

Found by an independent model-run test of fences and migrations.

**Symptom.** A fenced guest migrates away from a partitioned node on a Unix socket. The destination's node restarts, and
the partition ends 2 s later. The destination overwrites the successor's block, and the successor gets EPERM. 5 of 5
runs on cab3a93, and 3 of 3 on a0c45fb. It passes with 15 readers, or without the restart.

**Cause,** from reading the code. `records.rs` records no client beyond `MAX_READER_COUNT`, and `plan_target_records`
stores a fence only for TCP targets.

**Fix.** A possible target of a fence or of the writer replaces another reader's record, and a stopping frontend waits
for that. The opposite mistake is fixed too: any reader replaced a target's record while the target's node was down.

**Tests.** `unrecorded_targets.fenced_guest_migrates_beside_readers`, and the simulator's
`other_readers_neither_prevent_nor_replace_the_record_of_a_target`.
