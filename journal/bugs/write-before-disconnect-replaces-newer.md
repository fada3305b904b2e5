# A paused client's writes before NBD_CMD_DISC replaced newer data

**Found by** an independent model-run test of the clients.

**Symptom.** A client with an unread reply sent two writes and `NBD_CMD_DISC`. A new connection opened at once, saw neither write, and overwrote both blocks.
When the first client read again, its writes replaced the acknowledged ones. A single write that needed a probe did so after 10 s.

**Cause.** Handshakes waited only for a decoded `NBD_CMD_DISC` or a hangup. Decoding had stopped at a request that waited for a probe or for the reply's memory.
The 10 s came from an [attempt to unblock handshakes](paused-client-blocks-handshakes.md).

**Fix.** That timeout is removed. Before a handshake opens a volume, the node searches the input of that volume's blocked connections for `NBD_CMD_DISC`,
and first reads the sockets of those with unsent output or a probe. One that has it passes a handshake's probe, and the handshake waits for its writes.
A Unix client that then reads nothing for 10 s loses its replies, which lets its writes start. A TCP client keeps them, because a probe needs them.

**Test.** `closing_clients.read_after_paused_clients_disconnect`. All four variants failed before.

**Cost.** A paused TCP client can block its volume's handshakes on its node until it resumes or exits, and a Unix client for 10 s.
The search holds up to 16 MiB a node beyond the budget. A client with an open socket, whose `NBD_CMD_DISC` the node has not read, counts as connected.
