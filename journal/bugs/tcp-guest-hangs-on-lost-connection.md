# A TCP guest waited two hours on a connection that its node had lost

## Found by

An independent model-run test of the clients and connectors.

## Symptom

After a network outage of 35 s, or a power loss of their node, guests stayed stalled. A client that read no reply for 30 s lost its connection.

## Cause

A client whose request is acknowledged sends nothing until its keepalive, and QEMU before 10.1 cannot shorten Linux's two hours. The node had dropped the
connection, and had no reason to send anything either. TCP_USER_TIMEOUT also ends a connection whose window stays closed.

## Fix

The node connects from the lost connection's own address and port to the client's, once a second until that is refused. The client's kernel answers the SYN
with an ACK of the old connection, and the node's kernel answers that with a reset which the client accepts. This is TCP's own discovery of half-open
connections, and needs no privilege. The open connections are saved in the state directory, for the start after a power loss.

The user timeout is off while the window is closed and the client's kernel answers.

## Tests

`a_client_that_only_waits_is_reset_once_its_node_has_lost_the_connection` and `tcp_client_that_reads_no_reply_for_35_seconds_keeps_its_connection`.

## Cost

A thread for each node with a TCP listener, and up to ten small file syncs a second while TCP clients come and go. A paused client keeps the memory of its replies.

## Rejected

By reasoning. Printing keepalive options helps neither an older QEMU nor libvirt. Keeping a silent connection for longer does not cover a power loss, and
its retransmissions back off to two minutes.

## Still open

A firewall that drops that SYN, a TCP listener that systemd opened under another user, and a connection opened in the last 0.1 s before a power loss still need the keepalive.
