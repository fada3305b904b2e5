# An exited reader blocked its volume's handshakes

**Found by** an independent model-run test of the clients.

**Symptom.** A reader queued 512 MiB under a rate limit, sent NBD_CMD_DISC and exited. A new guest's handshake on that node took 49 s.

**Cause.** Until the node had decoded NBD_CMD_DISC, any hangup counted as a client with unfinished writes, and its reads all ran.

**Fix.** The node looks for a write in the queued input. Without one, handshakes go on, and a connection whose socket is gone is closed.

**Test.** `client_limits.handshake_after_reader_disconnects`.
