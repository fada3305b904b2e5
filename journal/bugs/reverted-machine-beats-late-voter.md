# A reverted machine lost a write if the host that had it was a second late

**Found by** two independent model-run tests of reverts.

**Symptom.** One host missed a write, a second was reverted with its markers, and the third paused for 1 to 5 s while they started. The volume then served the old data as healthy.
And after a revert to a snapshot of 0.1.0, deleting the markers as the runbook says let that disk vote.

**Cause.** A start waited 500 ms for all its peers, since one silent peer holds the whole disk. A disk of 0.1.0 without a marker looked like the first start after an upgrade.

**Fix.** Without a runtime marker, each voter waits up to 4 s for its own volume's other voters. A `.created` file beside each marker has the start that created it, so a disk whose last start is earlier is in doubt without it.

**Tried.** A wait of 6 s. It broke the 5 s that two tests and the target allow a returning majority.

**Not done.** Waiting without a limit while no client asks. That needs a sign of demand in each pre-vote, and delays the replacement of a dead host for as long.

**Cost.** If a volume needs a rebooted host while its third is dead, it serves 4 s after that start, not 0.5 s. A restart without a reboot is unchanged.

**Still open.** The write is lost if its last holder is silent for longer: `rollbacks.rollback_while_holder_crashes.machine`, an expected failure.

**Tests.** `a_reverted_machine_waits_for_a_voter_that_is_three_seconds_late`, `a_disk_of_version_0_1_0_is_in_doubt_if_the_marker_of_a_later_start_was_deleted`.
