# A dead TCP client with unread replies was closed after up to 35 s

**Found by** a model's review of 2a41021, which caused it.

**Symptom.** The close came after 33.1 to 34.7 s. RE2 promises 30 s, and that commit had weakened docs/nbd.md to match.

**Cause.** The last window probe followed an outage of 30 s, at fixed intervals whose rounding by the kernel added up.

**Fix.** Each interval is computed from the time since the client's last packet, so that the last probe is due at 28.7 s. The docs promise 30 s again.

**Test.** `silent_connections.dead_client_with_unread_reply` fails without the fix. In one run on Linux 7.3 with `CONFIG_HZ=250`, 12 connections at different phases
were closed 28.9 to 29.9 s after the outage began.

**Cost.** Of 12 such connections, all survived an outage of 27 s, 10 one of 28 s, and none one of 29 s. On 2a41021 all had survived 29.8 s.
That is [an open bug](outage-of-under-30-seconds-closes-client.md).
