# An outage of 27 s can close a TCP client with an unread reply

Found by an independent model-run test of fences and migrations.

**Symptom.** docs/nbd.md promises 30 s, but an outage of 27 s that starts 0.3 s after a read closes the connection. 2 of
2 runs on cab3a93, 0 of 1 on faac96d, and 0 of 2 on a0c45fb. It depends on the probes' phase: cab3a93 closes after 28.8
to 30.6 s, and the earlier builds after 22.3 to 30.3 s.

**Cause,** from reading the code. In `clients/silence.rs`, the last of 15 probes precedes the close by 3 s, so the
tolerated outage is about 26 to 27.6 s.

**Fix.** The last seven window probes are 4 s apart, so the last follows an outage of 30 s. The close follows it by 1 s, and
`TCP_USER_TIMEOUT` stays off until then. Retransmissions keep their limit of 3 s.

**Test.** `unrecorded_targets.outage_follows_unread_reply` fails without the fix. In one run with 12 connections at different
phases, all survived an outage of 29.8 s, against none on ba1a997.

**Cost.** A dead client with unread replies is closed after 33.1 to 34.7 s, instead of 28.9 to 30.7 s. It counts as silent as early as before.

**Not changed.** Other connections are closed 30 s after the last answer. By reading, their last keepalive precedes that by
up to 1 s, and their last retransmission by up to 3 s.
