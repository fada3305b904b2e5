# Beside a full member, a slow disk with room causes ENOSPC (open)

**Found by** an independent model-run test of the core.

**Symptom.** One member is full, and another's disk takes 300 ms for each request. With eight writers, new data got `ENOSPC` in 5 of 10 runs, although two members had room.

**Cause.** A member [had no room](write-hung-beside-full-and-hung-disk.md) while it reported a stall, which is a sync of over 0.5 s. A report did not tell a slow disk from a hung one.

**Partial fix.** A report says whether the disk makes progress at its recent rate, and such a member has room. It is still skipped, so overwrites go to the full member.
A write that the full one declines is admitted for the slow one, which gets it as it gets any late entry.

**Rejected.** Not skipping the slow member would give its latency to all overwrites. Waiting for the end of its stall has no limit if another volume keeps the disk busy.

**Cost.** One field, which 011c162 ignores. Its members still have no room during a stall. Writes that follow new data in the log wait for the slow disk.

**Still open.** With that change, release builds got `ENOSPC` in 6 of 111 runs, 8 or 16 at a time. One series of 24 runs missed it.
In all four traced failures, the disk's first sync after the slowdown took 5.9 to 6.9 s. Progress means that the durable position advances, and the recent rate was still the fast disk's.
So the member reported no progress from 0.5 s on, and the write's 5 s ended before the sync did. After 5 s the disk also counts as hung.

**Not tried.** Counting each completed device write as progress, or smaller WAL batches. Both change how a hung disk is detected.

**Tests.** The scenario `new_data_goes_to_a_slow_disk_beside_a_full_one` covers the partial fix. `full_and_hung_members.slow_disk_is_not_hung` is an expected failure.
