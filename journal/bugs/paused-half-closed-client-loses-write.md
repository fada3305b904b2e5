# A paused libnbd client's write before NBD_CMD_DISC is dropped

Found by an independent model-run test of the NBD clients.

**Symptom.** A TCP client sends a read of 8 MiB, a write to a block that another connection has written, and
`NBD_CMD_DISC`. It half-closes and pauses for 14 s. The unacknowledged write never takes effect. A regression: 3 of 3
runs on faac96d, 2 of 2 on a0c45fb, and 0 of 2 on 63c5d30.

**Cause,** from reading the code. `may_discard` holds for `is_draining`, which includes a half-closed, live TCP socket.
`advance_probe` then fails with `Replaced`.

**Fix.** Output is not discarded during a probe. A write that waits for a reply's memory starts its probe only after the
discard. That probe now passes once the client acknowledges bytes that the kernel had not yet sent (`SIOCOUTQNSD`) when the
other write started.

**Rejected,** by reasoning: keeping the output for every unfinished write. Handshakes would then wait without a timeout
even for a write that needs no probe.

**Test.** `pending_disconnects.write_of_paused_libnbd_client` and `.write_behind_discarded_reply` fail without the fix.

**Cost.** Handshakes wait for such a write until its client resumes, exits or goes silent, as they
[already did](paused-client-blocks-handshakes.md) without a half-close.
