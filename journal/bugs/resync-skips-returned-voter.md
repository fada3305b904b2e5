# A resync copied a damaged block of 0.1.0 beside a voter that had returned

**Found by** a model's reading of [an earlier fix](resync-of-legacy-zeroes-breaks-rate-limits.md), and then shown on real processes.

**Symptom.** During a move, one voter returned stale and another died. The learner copied a block that its source's device had zeroed, and 20 of 20 reads returned zeroes once the returned voter was down again.

**Cause.** After three timeouts, the comparison skipped a voter for 30 s. Only its naming as a source ended that sooner, and a stale voter is no source.

**Fix.** A skipped voter still gets up to one request a second, for which no chunk waits. An answer within that second ends the skip, and so do 2 s without a request.

The first version lacked that second condition. Only a chunk with an unconfirmed block sends the request, so an independent model-run test had a block copied uncompared over 30 s after the voter's return.

**Left.** A block that is copied while no other voter answers, or in the 2 s after a return, is not compared. The wait for the repair of a differing block had
[a bug of its own](resync-stopped-waiting-for-repairs.md).

**Test.** `legacy_copies.voters_return_during_copy` fails without the fix, and `skipped_voters` with its first version.

**Cost.** One message a second to a dead voter. A chunk with such a block waits 1 s for it, and is fetched twice, if there was none for 2 s.
