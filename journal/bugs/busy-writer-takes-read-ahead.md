# A busy TCP writer takes its volume's whole read-ahead

**Found by** an independent model-run test of b77db5f.

**Symptom.** A rate-limited TCP writer runs during 600 handshakes on its volume. An unacknowledged write before another client's queued NBD_CMD_DISC then
replaces a later connection's write: 2 of 2 runs, and 0 of 3 with at most 16 handshakes. ba1a997 has it too.

**Cause, by reading.** `may_wait_for_client` is true during any probe, and each handshake causes one. The writer then counts as paused, and gets the whole limit.

**Open.** It is what [two fixes](read-ahead-of-other-volume-hides-disconnect.md) have left. Counting only overdue probes was not tried.

**Test.** `shared_read_ahead.disconnect_beside_busy_writer.tcp`, an expected failure.
