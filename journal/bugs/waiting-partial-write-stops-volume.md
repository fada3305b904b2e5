# One waiting partial write stopped all writes of its volume

**Found by** independent model-run tests of the documented limits and of liveness.

**Symptom.** A write of 512 bytes waited for the host with its block's only intact copy. After exactly 2,047 more writes, every write of the volume waited too.

**Cause.** The controller remembers each result from the lowest unanswered number on, so the frontend kept its numbers within a fixed span.

**Fix.** The controller now stores old successes as ranges of numbers, and bounds the count of results and ranges. The frontend's span is gone.
A closed connection's waiting write fails, so that it holds up no handshake.

**Rejected.** Giving the waiting write a new number: one that was sent in an earlier epoch may have been applied there.

**Test.** `a_partial_write_that_waits_for_the_only_copy_holds_up_no_other_write`, in the simulator.

**Cost.** None. About 4,000 *failed* writes behind such a write still stop the later ones.
