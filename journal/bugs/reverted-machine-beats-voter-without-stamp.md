# A reverted machine lost a write although its holder had returned

**Found by** an independent model-run review of the [wait for voters](reverted-machine-beats-late-voter.md). Real processes did not show it in a dozen runs. The simulator did, in 86 of 120 timings.

**Symptom.** One host is down. The other two acknowledge a write, and lose power within a second. One of them is reverted. All three then start, and the volume serves the old data.

**Cause.** The holder had not stored the reverted host's stamp, or had never seen it. Its report ended the wait, and the takeover counted the first two promises.

**Fix.** The holder's log is evidence too. After a start without a runtime marker, a promise asks for all voters if all have reported, and the candidate waits 0.75 s for them. That recovers a write in the holder's tail.
A write that the holder has already applied proves a rollback, but not whose. The takeover then counts one of the other two as lost. Whichever it is, each remaining quorum includes the holder.

**Tried.** A wait of one `failure_timeout` never ended beside a voter in doubt: it is as long as a promise's grace period, so two candidates displaced each other for good. The wait is now shorter, and the request lapses after 2 s.
Without the exclusion, the other two resynced from each other before the holder's first report, in 4 of 48 timings.

**Cost.** The first takeover after a reboot waits for the slowest of three disks, not the median one. Beside a voter that runs and does not promise, it takes 0.75 s longer. A dead voter adds nothing. The excluded voter may be rebuilt needlessly.
Candidates of 0.3.0 ignore the request.

**Test.** `a_reverted_machine_loses_no_write_of_a_voter_that_returns_without_evidence`.
