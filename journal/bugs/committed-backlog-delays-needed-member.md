# Light writes waited behind a slow member's committed backlog

**Found by** the audit on separate machines, which left it untraced. An independent model-run test of the documented limits traced it.

**Symptom.** A disk of 100 operations a second became part of the only majority. Guests that wrote 4 KiB at depth 1 waited up to 24 s.

**Cause.** The slow member had not been skipped, so each volume had about 1,300 committed entries in that shard's queue. The entry that the quorum needed waited behind them.

**Fix.** Once a commit has waited 0.5 s for a member that the quorum needs, the controller abandons that member's committed entries. Its lease drops them from the shard's queue.
A member that the quorum can do without keeps its backlog, so overload alone causes no resync.

**Tests.** The scenario `a_light_write_does_not_wait_for_the_committed_backlog_of_a_needed_member`, which waits 5.9 s without the fix. The case
`stalls.slow_disk_in_only_majority.light_writers`.

**Cost.** The abandoned entries are resynced. Until then, they have one copy on the live hosts. No format or message changed.
