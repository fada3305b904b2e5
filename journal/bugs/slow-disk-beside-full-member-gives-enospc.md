# Beside a full member, a slow disk with room causes ENOSPC (open)

**Found by** an independent model-run test of the core.

**Symptom.** One member is full, and another's disk takes 300 ms for each request. With eight writers, new data got `ENOSPC` in 5 of 10 runs, although two members had room.

**Cause.** A member [has no room](write-hung-beside-full-and-hung-disk.md) while it reports a stall, which is a sync of over 0.5 s. A report does not tell a slow disk from a hung one.

**Not tried.** A flag for progress in the report. The controller skips a stalled member, so that alone should only turn the error into the long wait of 011c162.

**Test.** `full_and_hung_members.slow_disk_is_not_hung`, an expected failure.
