# Another volume's read-ahead hides NBD_CMD_DISC (open)

**Found by** an independent model-run test of 2a41021 and 5bb7e64.

**Symptom.** As in [the original bug](bug-disconnect-missed-behind-full-queue.md), an unacknowledged write replaces a later connection's write. It now needs a rate-limited writer on another volume, which has had four handshakes. 3 of 3 runs on both 5bb7e64 and ba1a997.

**Cause, by reading.** `find_disconnects` sums the read-ahead of all volumes, and one busy writer can take all 8 MiB.

**Fix.** None was tried, for lack of time. Each connection could get a minimum, and a cap. The usual input buffer is too small for that minimum while it is throttled to 5 KiB, and a larger one needs a bound for thousands of connections.

**Test.** The expected failure `queued_disconnects.disconnect_beside_other_volume.busy`.
