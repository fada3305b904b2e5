# Audit scenarios that can fail

Random faults lost nothing in 0.1.0, while directed tests did. So the audit gained directed scenarios under
load, and each was run against 0.1.0, with its commands and exports mapped to the released ones. Five first
drafts passed there, and so proved nothing.

| Scenario | Why the draft passed on 0.1.0 | What made it fail |
|---|---|---|
| `restore_snapshot` | The stale member had witnessed the disk's later state | Kill that member before the snapshot, and pause every other node at the restart: non-members are witnesses too |
| `truncate_replica_files` | Checksums repaired each read, so the data was right | Wait for two checkpoints, and then require that the replica is no part of a majority |
| `queue_writes_on_paused_node` | The node read 8 large writes and the close at once | 2,048 writes of one sector, more than it reads ahead |
| `delay_handover` | The old guest's open connection kept failing, though its fence was gone | The guest reconnects |
| `duplicate_node` | Probably the same | The same |

Three scenarios pass on 0.1.0, and were shown to fail by changing their steps instead.

| Scenario | Change | Violation |
|---|---|---|
| `move_directories` | A kill instead of the clean stop | A stall |
| `kill_guest` | The guest's process stays, and `writer_timeout` is 15 s | A stall |
| `delay_recovery` | The paused node resumes before the majority returns | Two ids. 0.1.0 plans again when it gets the request, so its window is a few milliseconds |

**A recovery may lose writes, but the checker allows none.** The scenario kills one member, waits until the
survivor is complete, and then kills the other. The survivor was then in every quorum, so the new volume
starts as an exact copy of the checker's state for the old one. Allowing an arbitrary earlier state would
have hidden a recovery that drops the survivor's tail.

**A late command goes through the API.** The command line chooses its own node and sends several requests
inside TLS, so a pause cannot be aimed at the last one. The audit reads the version on a connection, pauses the
node, and writes the command into its socket. So it does not test the command line's retries.

## Added for 0.3.0

Several disks, raw devices and backups had no recorded scenario, and the rolling upgrade had no snapshot or clone. Each new check was shown to fail by changing its steps.

| Scenario | Change | Violation |
|---|---|---|
| `lose_added_directory` | The disk stays in place | 199, led by writes that succeed in the interval without a majority |
| `fail_raw_devices` | The device's image is not restored | 300, led by the same |
| Both | No `disk remove` | Each host still lists the disk |
| `snapshot_through_faults` | The incremental backup loses its backing file | Four wrong backups |

Tenants have no recorded scenario: their checks do not depend on a fault, and the regression cases cover them.
