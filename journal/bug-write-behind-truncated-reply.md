# A client that reads its truncated reply loses its write (open)

**Found by** an independent model-run test of 2a41021 and 5bb7e64.

**Symptom.** A TCP client sends two rate-limited reads of 32 MiB, a write and `NBD_CMD_DISC`, half-closes, pauses for 13 s and reads all available bytes. Another connection writes one block first, and the whole unacknowledged write is dropped. 3 of 3 runs on both 5bb7e64 and ba1a997.

**Cause, by reading.** [The earlier fix](bug-paused-half-closed-client-loses-write.md) needs an unsent byte, and no probe byte can follow a truncated reply.

**Fix.** None was tried, for lack of time. A few bytes of the truncated reply could be kept as probe bytes.

**Test.** The expected failure `queued_disconnects.write_behind_truncated_reply.read`.
