# A paused TCP client blocked a volume's handshakes

**Found by** an independent model-run test of the clients.

**Symptom.** A client sent a read of 4 MiB, a write and `NBD_CMD_DISC`, and stopped reading. A new client had no answer after 45 s.

**Cause.** The write waited for a probe, which needs the client to acknowledge all output. Handshakes wait for the writes of a client that has left, and nothing timed out.

**Fix.** `NBD_CMD_DISC` passes a probe that only a handshake caused, as it already did after a close. For any other probe, handshakes stop waiting after 10 s.
That write starts only if its client proves to be still there, and handshakes then wait for it again.

**Rejected,** by reasoning: closing the connection after 10 s would drop a live client's write before `NBD_CMD_DISC`.

**Test.** `client_contention.handshake_beside_paused_tcp_client`.

**Cost.** In the second form, handshakes still wait for 10 s, and the paused client's unanswered write can take effect after them.
