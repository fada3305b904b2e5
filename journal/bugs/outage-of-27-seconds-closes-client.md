# An outage of 27 s can close a TCP client with an unread reply

Found by an independent model-run test of fences and migrations.

**Symptom.** docs/nbd.md promises 30 s, but an outage of 27 s that starts 0.3 s after a read closes the connection. 2 of
2 runs on cab3a93, 0 of 1 on faac96d, and 0 of 2 on a0c45fb. It depends on the probes' phase: cab3a93 closes after 28.8
to 30.6 s, and the earlier builds after 22.3 to 30.3 s.

**Cause,** from reading the code. In `clients/silence.rs`, the last of 15 probes precedes the close by 3 s, so the
tolerated outage is about 26 to 27.6 s.

**Fix.** The window probes are up to 4 s apart, so that the last is due 28.7 s after the client's last packet. The close follows it by 1 s.
A first version [closed too late](dead-client-closed-after-35-seconds.md).

**Test.** `unrecorded_targets.outage_follows_unread_reply` fails without the fix.

**Still open.** [An outage of 28 to 30 s](outage-of-under-30-seconds-closes-client.md).
