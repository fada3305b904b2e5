# An outage of just under 30 s closes a TCP connection (open)

**Found by** a model's reading of `clients/silence.rs`, and then shown on real processes.

**Symptom.** In two runs, an outage of 29.5 s closed 15 of 16 idle connections, and all 16 with an unacknowledged reply.
With unread replies, [28 s can suffice](dead-client-closed-after-35-seconds.md).

**Cause,** by reading. The 30 s count from the client's last answer, which precedes the outage by up to 1 s. The last keepalive or window probe precedes the close by up to 1 s,
and the last retransmission by up to 3 s.

**No fix was tried.** A later close breaks RE2. More frequent probes would only narrow the gap.

**Test.** `silent_connections.outage_ends_just_before_timeout`, an expected failure in both variants.
