# A closed TCP connection's write replaced another connection's newer one

## Found by

An independent model-run test of the clients and connectors, and one of the documented limits. A second test of the clients found the variant with a waiting client.

## Symptom

A job lost its network with writes unsent, and was killed. Its rerun on another machine wrote those blocks. When the network returned, up to
251 of 256 blocks held the dead job's data. The same happened after a resend on a connection that was already open, and after a client was killed while
its writes waited for the role. By reading, a dead migration target's write reached the resumed source.

## Cause

Only a handshake of the same client started a probe, or a change of the role for a client without an ID. Nothing probed for a write of an open
connection, for another client that shared the role, or for a client with an ID.

## Fix

- The frontend remembers its last 1,024 writes while it has several connections. A TCP write to blocks that another connection has written
  since its last proof needs a new one. Later writes to those blocks wait up to 0.5 s, so that they cannot outdate the probe again and again.
- Any acknowledged output that was sent after the other write is such a proof. So a busy connection rarely needs a probe byte.
- A TCP client with an ID is probed too: after another holder of the role may have written, as a migration's target, and after waiting 0.5 s for the role.
- A status carries the commit index, so a role that changed hands without a write causes no probe.
- A client without an ID that takes the role supersedes the connections of the clients with an ID that may be behind a proxy.

The simulator's checker now requires that of a client with an ID against every other client.

## Tests

The scenarios in `late_writes.rs`, and `a_late_write_does_not_replace_one_that_was_repeated_on_an_open_connection` on real processes.

## Cost

TCP connections that alternately write one block each wait for a delayed acknowledgement, up to 40 ms. A TCP or `NAME@ID` client that
has connected before a plain client's first write must reconnect for its own. The wire changed.

## Rejected

By reasoning only. A hash table of blocks probes about once in the square root of its size. Raising the one floor for a plain writer closes the guests
on Unix sockets that cannot reconnect.

## Still open

A proxy hides the close of a client without an ID (the expected failure `late_writes.resend_without_id.proxy`): see `identities-that-the-server-cannot-separate.md`.
