# A client that lists the exports can be refused beside silent hosts

**Found by** an independent model-run review of the name checks. It was not reproduced.

**Symptom.** With the store down and two unrelated hosts newly silent, a client that has sent `NBD_OPT_LIST` is told that a serving volume did not answer.

**Cause.** A plain name waits 4 s for silent hosts (`gateway/resolution.rs`), and such a client gets 3 s for an export (`clients/negotiation.rs`).

**Open.** No fix was tried.

**Test.** None.
