# A destination that starts around the previous source's exit gets EPERM

**Found by** an independent model-run test of the clients. It is open, and loses no data.

A has migrated to B, and C starts with `-incoming`. Later B migrates to C. Each case is an expected failure in `fence_exemptions`.

| Case | Cause | A history with the same evidence, in which C is outdated |
|---|---|---|
| `next_destination_starts_before_source_exits`: A exits before B writes | The newest target C gets the role, and B's write displaces it | A migrated to C, and B is a second start or a restore. `second_tcp_guest_displaces_idle_destination` runs that |
| `second_source_ends_after_migration.killed`: B writes, A exits, and B is killed after its migration. A regression of a63ead4 | C inherits `WriterYields`, which B's death does not lift | A was resumed and migrated to C, and B crashed |
| `successor_migrates_after_fenced_tcp_guests_exit`: A's node restarts, and A exits 2 s before C starts | Probably the frontend, which polls A's old socket, still reports that A runs | A still ran, was resumed and migrated to C |

**A fix of the first case was tried and rejected.** A provisional writer that an older connection with its ID displaced got the exemption `WriterDisconnects`. Both variants then passed,
but C overwrote B's block in `second_tcp_guest_displaces_idle_destination` and, on a Unix socket, in `resumed_source_migrates_to_newer_destination`. That is worse than the EPERM.
For the second case, removing C's fence once B has written after A's exit would also let C overwrite B's data, and was not tried.
The third case needs a fresh look at the socket for each answer.

The same test found [a fault in the upgrade](upgrade-fences-destination.md).
