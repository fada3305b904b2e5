# A reverted machine lost a write if the host that had it was a second late

**Found by** two independent model-run tests of reverts.

**Symptom.** One host missed a write, a second was reverted with its markers, and the third paused for 1 to 5 s while they started. The volume then served the old data as healthy.
And after a revert to a snapshot of 0.1.0, deleting the markers as the runbook says let that disk vote.

**Cause.** A start waited 500 ms for all its peers, since one silent peer holds the whole disk. A disk of 0.1.0 without a marker looked like the first start after an upgrade.

**Fix.** Without a runtime marker, each voter waits up to 4 s for its own volume's other voters. A `.created` file beside each marker has the start that created it, so a disk whose last start is earlier is in doubt without it.

**Tried.** A wait of 6 s. It broke the 5 s that two tests and the target allow a returning majority.

**Then a longer wait while no client asks.** After the 4 s, the voter still refuses each pre-vote that is marked idle, until `replace_delay`. A candidate marks it if its host has had no query for the volume in 2 s, so a client that reaches any member ends the wait within a second.
A replica without a controller sends the same query as a client, and at first that ended every wait. Its host now sends none while its candidate hears a quorum.
The first version lost the write in about a quarter of the real runs: the returning holder granted a pre-vote before it had reported, and the voter obeyed the prepare that followed. A prepare or a client's pre-vote now ends the wait only after 0.75 s.
If the holder crashed before it stored the stamp, its report ends the wait without evidence: [another bug](reverted-machine-beats-voter-without-stamp.md).
The wait has a limit, because the dead host's replicas must be replaced. Pre-votes of 0.3.0 are never idle.

**Then four gaps in that wait,** from two independent model-run tests.

- A host that heard no quorum still sent a client's query. So the usual order, in which the two machines start seconds apart, lost the write in 4 runs of 4. A replica without a controller now sends `LocateOrphan`, to hosts of its own release, and a route records when a client last needed it.
- The first start wrote the runtime marker, so a restart or a reload ended the wait. The node's record now keeps the number of that start until the wait has ended. A replica that has continued since does not wait again.
- `disk drain` of the disk that had failed in the power loss never began, since no volume had a controller. With any voter's disk draining or removed, the wait now has only the 4 s.
- The first controller counted the dead host's absence from zero, so its replacement took twice `replace_delay`. The promise now carries the wait as that voter's absence.

**Cost.** If a volume needs a rebooted host while its third is dead, it serves 4 s after that start, not 0.5 s. If nobody asks for it, it has no controller for up to `replace_delay`: status calls it unavailable,
and two candidates each send 4 pre-votes a second. A restart without a reboot is unchanged, and so is one in which all voters answer within a second.

**Still open, and no fix is possible.** The write is lost if a client asks while its last holder stays silent: `rollbacks.rollback_while_holder_crashes.machine`, an expected failure.
The two hosts then have the same state and input as after a power loss that the third did not survive, in which they must serve within 10 s.

**Tests.** `a_reverted_machine_waits_for_a_voter_that_is_three_seconds_late`, `a_reverted_machine_waits_minutes_for_a_voter_while_no_client_needs_the_volume`, `neither_a_late_start_nor_a_restart_ends_the_wait_for_a_voter`, `idle_disk_drains.disk_fails_in_power_loss`, `rollbacks.rollback_while_holder_crashes.machine_without_client`, `a_disk_of_version_0_1_0_is_in_doubt_if_the_marker_of_a_later_start_was_deleted`.
