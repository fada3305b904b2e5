# NBD_CMD_DISC is missed if the unread replies fit in the socket buffer

Found by an independent model-run test of the NBD clients.

**Symptom.** On a Unix socket at 30 IOPS, a client sends 400 small reads, a write and `NBD_CMD_DISC`. A new connection
opens at once, and the earlier, unacknowledged write replaces its acknowledged one. 2 of 2 runs on faac96d, 1 of 1 on
a0c45fb, and 0 of 1 with a half-close.

**Cause,** from reading the code. `connection.rs` reads ahead only for unsent output or a probe.

**Fix.** A handshake reads ahead on every blocked connection of its volume. Those without unsent output or a probe divide
half of the 16 MiB, so that busy writers do not hide another client's `NBD_CMD_DISC`. The limit now also counts each
connection's first 128 KiB of read-ahead, which thousands of blocked connections would otherwise each fill.

**Test.** `pending_disconnects.disconnect_behind_full_queue` fails without the fix.

**Cost.** The handshake waits for the rate-limited requests before that write.
