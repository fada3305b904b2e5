# A reverted machine lost a write although its holder had returned

**Found by** an independent model-run review of the [wait for voters](reverted-machine-beats-late-voter.md). Real processes did not show it in a dozen runs. The simulator did, in 86 of 120 timings.

**Symptom.** One host is down. The other two acknowledge a write, and lose power within a second. One of them is reverted. All three then start, and the volume serves the old data.

**Cause.** The holder had not stored the reverted host's stamp, or had never seen it. Its report ended the wait, and the takeover counted the first two promises.

**Fix.** The holder's log is evidence too. After a start without a runtime marker, a promise asks for all voters if all have reported, and the candidate waits 0.75 s for them. That recovers a write in the holder's tail.
A write that the holder has already applied proves a rollback, but not whose. Each report has the length of the replica's first gap. Two voters with a common gap are no quorum for a read or a resync while the third is reachable, or has yet to answer a new controller.

**Tried.** A wait of one `failure_timeout` never ended beside a voter in doubt: it is as long as a promise's grace period, so two candidates displaced each other for good. The wait is now shorter, and the request lapses after 2 s.
With that wait alone, the other two resynced from each other before the holder's first report, in 4 of 48 timings.
The takeover then counted one of them as lost. An independent model-run test broke that twice: the exclusion ended with its epoch, a second later, and missed a stale voter that started after the takeover.
The first check of the gaps trusted a source that had not reported yet, and still lost writes in 2 runs of 6. It then lost none in 16.

That check had [three holes](majority-serves-without-committed-write.md), and was replaced.

**Cost.** The first takeover after a reboot waits for the slowest of three disks, not the median one. Beside a voter that runs and does not promise, it takes 0.75 s longer. A dead voter adds nothing. Candidates of 0.3.0 ignore the request, and its replicas report no gap.
The restart of 600 rebooted nodes took 12.5, 14.6 and 14.7 s with the wait, and 13.7, 23.5 and 29.8 s without. Other tenants took so much CPU in each run that this shows only the absence of a large cost.

**Tests.** `a_reverted_machine_loses_no_write_of_a_voter_that_returns_without_evidence`, `late_stale_voters.read_during_resync`.
