# Two writers with one `NAME@ID`, and more readers than records

## Two writers

The second writer's connection replaced the first one's record, so its NBD_CMD_DISC ended the role of both, and a handover fenced nobody.
The server cannot tell this from one tool that lost a connection, reconnected and finished.

| Option | Outcome |
|---|---|
| Refuse the second while the first connection is open | A proxy keeps a dead connection open, which is the reason for `NAME@ID`. It also misses a first writer that is between connections |
| Keep the role until every connection has ended | Each tool that ever reconnected blocks the volume until a handover |
| Fence the earlier connection's client when another client takes the role | Tools that take turns get EPERM after any fault |
| Release the role, and keep a record that only a handover or a forced delete turns into a fence | Chosen |

The cost: a tool that once reconnected and wrote is fenced by a later handover, even if it has finished, until `unfence` or its host's reboot.
The records count against the 512 fences, so a handover always has room for them.

## Readers

A flag stood for every reader beyond the 32nd, and nothing could clear it. It is now one entry for each session, which that session's report removes.
A frontend keeps the session until then. A refusal of the 33rd reader was the alternative, but 100 hosts may read one image.
