# A closed connection's writes replaced newer ones on a node that had been paused before

**Found by** the audit's `queue_writes_on_paused_node`, on a busy machine: 256 writes that waited in a paused node's socket replaced an acknowledged one.

**Cause.** A probe passes if the client has acknowledged output that was sent after a given time. The frontend gave that time by the protocol's clock, which
nearly stands still during a pause, and the node compared it with its uptime. After pauses of 5 s in total, any reply of the last 5 s counted as proof.

**Fix.** The frontend gives that time as an uptime. It is the only absolute time that leaves the gateway besides its deadline, which was converted already. It costs nothing.
A first fix converted the time afterwards, and [closed live connections](repeated-pauses-close-tcp-connection.md).

**Test.** `late_writes.writes_in_socket_of_node_that_was_paused_before`. It is a race, and failed 1 of 2 runs without the fix.
