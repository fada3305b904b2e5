# A paused TCP client blocked a volume's handshakes

**Found by** an independent model-run test of the clients.

**Symptom.** A client sent a read of 4 MiB, a write and `NBD_CMD_DISC`, and stopped reading. A new client had no answer after 45 s.

**Cause.** The write waited for a probe, which needs the client to acknowledge all output. Handshakes wait for the writes of a client that has left, and nothing timed out.

**Fix.** `NBD_CMD_DISC` passes a probe that only a handshake caused, as it already did after a close.

**Test.** `client_contention.handshake_beside_paused_tcp_client.disconnect`.

**Still open** for any other probe (`.overwrite`). Handshakes stopped waiting after 10 s in a first attempt, which was undone: the paused client's write then
[replaced a newer one](write-before-disconnect-replaces-newer.md). Closing the connection after 10 s would drop a live client's write before `NBD_CMD_DISC`.
