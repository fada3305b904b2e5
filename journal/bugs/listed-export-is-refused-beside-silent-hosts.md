# A client that listed the exports was refused beside silent hosts

**Found by** an independent model-run review of the name checks.

**Symptom.** With the store down and two unrelated hosts newly silent, `nbdinfo --list` was told that a serving volume did not answer.

**Cause.** A plain name waits 4 s for silent hosts (`gateway/resolution.rs`), and such a client got 3 s for an export (`clients/negotiation.rs`).

**Fix.** That timeout is now the name check's, plus the 3 s for a takeover.

**Cost.** `nbdinfo --list` waits 7 to 8 s for each volume without a majority, instead of 3 to 4 s.

**Test.** `store_outages.listed_export_beside_silent_hosts`.
