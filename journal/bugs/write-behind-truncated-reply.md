# A client that reads its truncated reply loses its write

**Found by** an independent model-run test of 2a41021 and 5bb7e64.

**Symptom.** A TCP client sends two rate-limited reads of 32 MiB, a write and `NBD_CMD_DISC`, half-closes, pauses for 13 s and reads all available bytes. Another connection writes one block first, and the whole unacknowledged write is dropped. 3 of 3 runs on both 5bb7e64 and ba1a997.

**Cause, by reading.** [The earlier fix](paused-half-closed-client-loses-write.md) needs an unsent byte, and no probe byte can follow a truncated reply.

**Fix.** The connection keeps the first 4,096 bytes of the output that it discards. A probe that would have failed sends the next of them, so the client
still receives a prefix of its replies. A closed socket answers that byte with a reset, and its write is dropped as before.

**Left, by reading.** The probes fail once those bytes are used, which is sooner if less output was discarded.

**Test.** `queued_disconnects.write_behind_truncated_reply.read` fails without the fix. `.closed` checks that a closed socket fails the probe.
