# A learner whose copy stalls is kept for ever

Left over from [an earlier fix](replacement-never-reconsidered.md), and shown in the simulator.

**Symptom.** A learner answers its controller, but no source answers its chunk requests. The volume keeps two copies although another host could take the third.

**Cause.** The controller saw only that the count of chunks stood still, as it does while a learner waits for its turn.

**Fix.** The learner reports 20 timeouts in a row, which take a minute, and the controller then drops it. Any answer restarts the count. A source that gets a repeated request
which is still in its queue now says so, because it serves the most urgent copies first.

**Cost.** One field and one reply, which 011c162 ignores. During a rolling upgrade, a learner that waits a minute at sources of that release starts again elsewhere.
A learner that lacks only its clone's image is kept: its fetch already asks every host, and the snapshot.

**Tests.** `a_learner_whose_sources_never_answer_is_replaced_on_another_host` and `a_learner_that_waits_for_its_turn_at_its_sources_is_kept`, in the simulator.
