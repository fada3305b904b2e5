# The XFS crash test sometimes never finishes its last checkpoint

**Finder:** CI.

**Symptom:** `xfs_keeps_a_prefix_of_the_mutations_through_crashes_and_full_disks` waited for its last
checkpoint until the step limit. Locally, 1 of 25 runs timed out.

**Cause:** the test fills the file system with a filler file, truncates that file, cuts the power, and waits
for a checkpoint. The truncation was not synced, so the power loss could undo it and leave the file system
full. The disk of a hung run was not inspected.

**Fix:** `set_free_bytes` syncs the truncation. The engine, the seeds, the limits and the assertions are unchanged.

**Test:** `space_that_the_filler_freed_stays_free_after_a_power_loss`. Without the fix, the filler returned
with 248,463,360 bytes.
