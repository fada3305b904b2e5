# The successor's destination gets EPERM after an earlier target became the writer

Found by an independent model-run test of fences and migrations.

**Symptom.** The successor restarts or migrates once while a fenced guest's node is partitioned. The fenced guest exits,
a destination starts 7 s later, and the partition ends during that migration. The destination gets EPERM. A regression
of cab3a93: 3 of 3 runs, against 0 of 1 on faac96d. a0c45fb fails too, even without the earlier target.

**Cause,** from reading the code. `has_target` and `by_source` stay set after that target has become the writer.

**Suggested fix.** Track the targets, and forget one that gets the role from the writer's disconnect. No fix was tried.

**Test.** `unrecorded_targets.successor_migrates_after_earlier_target`, an expected failure.
