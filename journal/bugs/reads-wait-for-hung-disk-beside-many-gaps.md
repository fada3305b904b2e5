# Reads wait for a hung disk if the other two voters are stale, and one has many gaps

**Found by** an independent model-run test of the quorum's gaps. It is a cost of [that fix](majority-serves-without-committed-write.md).

**Symptom.** One voter is full and has 200 gaps, a second still resyncs after a restart, and the third's disk hangs while its node answers. A read got no reply in 35 s, in three runs of three.
Nothing had been rolled back. Stopping the third node releases the read. During an upgrade, a stale replica of 0.3.0 acts as the full one, because it reports no gaps.

**Cause.** A report lists only the last 129 gaps. If the other voter's gap lies among the omitted ones, the two may lack the same write, so `Group::may_lack_write` waits for the third while it answers.

**Tried.** The first fix did not wait for a stalled voter. Another test then read old data after a revert, and lost the write. A timeout would only delay that loss, so the wait stays.
Removing both needs a replica that never forgets a range, which changes its stored progress.

**Test.** `omitted_gaps_block_no_read_beside_a_hung_disk` in the simulator is an expected failure. With 50 gaps, the same scenario passes.
