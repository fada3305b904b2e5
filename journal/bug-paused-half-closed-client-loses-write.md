# A paused libnbd client's write before NBD_CMD_DISC is dropped

Found by an independent model-run test of the NBD clients.

**Symptom.** A TCP client sends a read of 8 MiB, a write to a block that another connection has written, and
`NBD_CMD_DISC`. It half-closes and pauses for 14 s. The unacknowledged write never takes effect. A regression: 3 of 3
runs on faac96d, 2 of 2 on a0c45fb, and 0 of 2 on 63c5d30.

**Cause,** from reading the code. `may_discard` holds for `is_draining`, which includes a half-closed, live TCP socket.
`advance_probe` then fails with `Replaced`.

**Suggested fix.** Keep a TCP connection's output while `has_unfinished_writes()` and the socket is not reset. More
handshakes would then wait behind paused clients. No fix was tried.

**Test.** `pending_disconnects.write_of_paused_libnbd_client`, an expected failure.
