# An outage of 27 s can close a TCP client with an unread reply

Found by an independent model-run test of fences and migrations.

**Symptom.** docs/nbd.md promises 30 s, but an outage of 27 s that starts 0.3 s after a read closes the connection. 2 of
2 runs on cab3a93, 0 of 1 on faac96d, and 0 of 2 on a0c45fb. It depends on the probes' phase: cab3a93 closes after 28.8
to 30.6 s, and the earlier builds after 22.3 to 30.3 s.

**Cause,** from reading the code. In `clients/silence.rs`, the last of 15 probes precedes the close by 3 s, so the
tolerated outage is about 26 to 27.6 s.

**Suggested fix.** The only suggestion is to document 25 s, which weakens the promise. No fix was tried.

**Test.** `unrecorded_targets.outage_follows_unread_reply`, an expected failure.
