# A majority served without a write that it knew to be committed

**Found by** reading the [first check of the gaps](reverted-machine-beats-voter-without-stamp.md), and then the simulator. An independent model-run test of reverts showed the last two rows on real processes.

**Symptom.** A and B acknowledge a write that C misses, and B's machine is reverted before A has stored its stamp. B and C then serve the old data, or resync from each other.

| Condition | Cause |
|---|---|
| A falls silent after the takeover, or C alone knows the commit index | The check waited only for a voter that answered, and a candidate only counted the rollback |
| C has an older gap of its own | Only the first gaps were compared |
| C is full | It reports before a lease has told it the commit index, and so showed no gap |

**Fix.** A committed index that a quorum lacks proves a rollback, so that quorum is no majority, however long the third voter is away. Its controller makes no progress, and a candidate waits for all voters.
A report lists the replica's gaps, and counts once it has the takeover's commit index. While a candidate waits, status shows its replica as lost, so that `volume recover` works if the holder is gone for good.

A replica forgets applied ranges beyond 256, which would look like a proof and block a volume without a rollback. So only the last 129 gaps count. If the gaps that a report omits may intersect, as with a replica of 0.3.0, the quorum waits for a third voter only while that answers.

**Then two more,** from an independent model-run test of that fix.

- A read kept the replies of B and C while it waited for A, and merged them once a resync had closed their gap. A partial write stored that as its base. Such a read now starts again.
- After 129 newer gaps, the fix did not wait for a holder that was stalled, or had yet to answer a new controller, although the first check had. It does again.

**Still open.**

- After 129 newer gaps, the write is lost if its holder then stays silent: `newer_gaps_do_not_hide_a_write_whose_holder_is_dead`, an expected failure. The replica would have to store which indexes it has forgotten, which changes the format.
- By reading, late entries that join over 127 of a replica's 256 ranges leave a forgotten one as a false gap. If the other stale voter lacks it and the third dies before the resync, the volume waits for that one.
  None of 1,500 random seeds had a quorum with a common gap.
- Status says that the waiting voters have lost their replicas. Its advice is right, and only `volume recover --dry-run` prints the reason.

**No fix is possible** if the write is only in A's tail, and A runs the controller and fails before it has sent that entry. B and C then see what they see if the write was never acknowledged.
The same holds until B or C has stored a commit index that covers the write. `a_tail_entry_survives_its_holder_and_controller_failing_in_the_takeover` is the expected failure.

**Cost.** Such a volume now waits where it served old data. That includes restored backups of different ages that were declared exact, if a third is missing. A stale replica's report grows by up to 2 KiB.
Beside a dead voter, a read that needs two stale ones waits for their first reports. A controller of 0.3.0 makes none of these checks.

**Tests.** In the simulator: `a_majority_that_lacks_a_committed_write_waits_for_its_holder`, `…_can_be_recovered` and `other_gaps_do_not_hide_a_write_that_a_majority_lacks`.
`a_full_voter_does_not_resync_from_…` has the third row's faults, but passes without the wait for a current report too. The finder's script, which failed in 3 runs of 10, passed 3 runs.
For the later two: `a_read_does_not_count_the_replies_that_preceded_a_resync`, `newer_gaps_do_not_hide_a_write_whose_holder_is_stalled` and `…_is_late_for_a_takeover`.
`two_stale_voters_with_hundreds_of_gaps_serve_without_the_third` checks that forgotten ranges block nothing.
