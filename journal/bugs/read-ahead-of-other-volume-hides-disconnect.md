# Another volume's read-ahead hides NBD_CMD_DISC

**Found by** an independent model-run test of 2a41021 and 5bb7e64.

**Symptom.** As in [the original bug](disconnect-missed-behind-full-queue.md), an unacknowledged write replaces a later connection's write. It now needs a rate-limited writer on another volume, which has had four handshakes. 3 of 3 runs on both 5bb7e64 and ba1a997.

**Cause, by reading.** `find_disconnects` sums the read-ahead of all volumes, and one busy writer can take all 8 MiB.

**Fix.** Each volume has its own limit: a quarter of what the others leave of 64 MiB, so 16 MiB as before if it is alone. A connection's first 128 KiB
may also use the third quarter of that limit, which a busy writer of the same volume cannot take.

**Cost.** A node's read-ahead can take about 64 MiB instead of 16 MiB.

**Left.** The search is still bounded. A client with an open socket counts as connected while its `NBD_CMD_DISC` is beyond that bound, as docs/nbd.md says.
A paused writer of the same volume can use the whole limit: the expected failure `queued_disconnects.disconnect_beyond_read_ahead`. By calculation, so can blocked writers of about 20 or more other volumes.

**Test.** `queued_disconnects.disconnect_beside_other_volume.busy` fails without the fix. The unit tests of `read_ahead.rs` check the limits.
