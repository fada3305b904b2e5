# A learner that waited for its turn at a quorum of sources was dropped

**Found by** reading the [fix for stalled learners](stalled-learner-is-kept.md), and shown in the simulator.

**Symptom.** No voter is complete, so a learner copies from two. If these served other copies for a minute, the learner was dropped as stalled.

**Cause.** A source recognized a repeated request by its token, and each request to a quorum has a new one. So it never answered `ScanQueued`, and kept obsolete requests ahead of the current one.

**Fix.** A request replaces the queued one that starts at the same block.

**Test.** The scenario `a_learner_that_waits_for_its_turn_at_a_quorum_of_sources_is_kept`.
