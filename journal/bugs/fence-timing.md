# Eight fences that depend on when a fault starts or ends

**Found by** an independent model-run test of dc6a054 and f8185a4 ([fence-not-inherited.md](fence-not-inherited.md)).
The cases are in `fence_timing`, unless another file is named. The counts are that test's failed runs on f8185a4, then on 07c081f.

## Fixed

| Symptom | Failed runs | Cause | Fix | Case |
|---|---|---|---|---|
| Regression: a guest exited while its destination started, and got EPERM after its restart | 6 of 6, 0 of 6 | The destination's start-up read of sector 0 confirmed its provisional role. Memory preallocation delays that read | A read at offset 0 confirms nothing | `guest_exits_while_destination_starts` |
| A TCP destination inherited no fence after a power loss and a further restart of its node | 3 of 3, 2 of 2 | `ClientState::Reset` was only in memory | `nbd-connections` has an optional field, `was_reset` | `fence_inheritance.tcp_destinations_node_loses_power.fence_restart` |

**Rejected.** Ignoring the reads within 1 s of a client's first. That needs a timer, and would also ignore a guest's reads after a short migration.

**Cost.** A migrated guest that has read only at offset 0 counts as idle. The 3 hours for which a node remembers a reset start again with the node.

**Not covered.** An image format such as qcow2 inside the volume can read other offsets at start-up: [image-format-confirms-role.md](image-format-confirms-role.md).

The same test found that no unit test of `recent_writes.rs` failed without `clean.since_sequence <= proven_sequence`. `evicted_write_stays_a_conflict_until_the_proof` does.

## Paused TCP writers

The last row of the next table is fixed. A closed window is probed every second, and silence needs eight unanswered probes. Later ones are 3 s apart, so that the
kernel's limit of 15 still outlasts 30 s.

**Tried.** `probe_machine` while a window probe is unanswered. The case passed, but `client_limits.tcp_writer_dies_while_paused` took 16.9 s: an address can answer
while the connection is dead, as a NAT gateway's does.

**Cost.** A dead writer with unread replies is displaced after about 8 s instead of 5 s.

## Left open at first

[fence-inheritance-rule.md](fence-inheritance-rule.md) has what became of the other rows.

| Symptom | Failed runs | Cause | Possible fix | Case |
|---|---|---|---|---|
| Regression: a dead guest's node returns, and the successor's destination, or a restarted TCP guest, gets EPERM | 9 of 9, 0 of 9 | `pass_on_ended_fences` does not know whether the source exited before the target connected | Report the exit's age, and skip later targets. That cannot cover a node that was down | `node_of_dead_fenced_guest_returns`, `successor_migrates_as_crashed_node_restarts` |
| Regression: after a pause of the writer's node, its destination gets EPERM | 3 of 3, 0 of 3 | An earlier source's `Migrated` fence passes on while the writer is silent, and nothing revokes it | A conditional fence, removed when that writer is heard again | `writers_node_pauses_during_second_migration` |
| A fenced guest migrates off a partitioned host. After a reboot of that host, or `unfence` of the source, it overwrites and fences its successor | 6 of 6, 4 of 4 | `OtherBoot` counts as verification, and `plan_unfence` passes nothing on | Pass the fence on in both, which widens the first row | `host_recovers_after_fenced_unix_guest_has_migrated` |
| The same overwrite after a partition of 4.2 s | 3 of 3, 2 of 2 | An observation of the last 6 s counts even if it precedes the target's connection | The exit's age | `fenced_guest_migrates_during_short_partition` |
| A resumed source migrates just after its first destination's host has crashed, and overwrites that one's block | 3 of 3, 2 of 2 | The writer is not silent yet, and the source's exit ends the fence | The conditional fence, set unless the writer was heard since the target connected | `resumed_source_migrates_within_writer_timeout` |
| With 10% packet loss, a rival fences a paused TCP writer that has unread replies | 5 of 6, 2 of 2 | A closed window gets no keepalive, and two unanswered window probes count as silence | More window probes, which delays a dead writer's displacement, or `probe_machine` | `paused_tcp_writers_with_packet_loss` |

**f8185a4 stays** despite the first two rows, because the old bugs lost data: a fenced guest overwrote acknowledged writes. The regressions give EPERM, and lose none.
