# Clients that send the same bytes as other clients

## Found by

An independent model-run test of the documented limits, which argued that the first two have no fix. A second model tried to refute that.

## Symptom

1. Behind a proxy, the late write of a client without an ID replaces a newer one.
2. Two TCP processes with one ID and address take turns as the writer, if the writing connection breaks between the turns. A tool with an unconnected guest's options ends its role.
3. A second guest with the same options on another machine displaces and fences an idle one.
4. A post-copy migration between two processes on one socket waits for the source, and gets EPERM after 20 s.

## Cause

1. The server sees the same as from a live client that writes X on one connection and then Y on another, where Y must win.
2. A reconnection and a second process send the same handshake from the same address.
3. That is what the target of a post-copy migration does.
4. That is what a second start of a running guest does, which must be refused.

## Fix

The parts in which the server has evidence are fixed: see `late-tcp-write-replaces-other-clients-write.md` and `tcp-guests-share-writer-role.md`.

## Rejected

All by reasoning.

| Attempt | Why it fails |
|---|---|
| Wait after a probe for the proxy to pass the reset on | No wait is long enough: the proxy holds the reset as it held the write |
| Answer the write, and apply it only at the client's next request | An answered write must be durable, and the next request can be a held one too |
| A TLS key update, which only the client can answer | It need not answer before its next request, and plaintext has none |
| One writing connection for every TCP client | Closes 1, and breaks fio's jobs, nbdcopy and the kernel client, which do not reconnect |
| The source port, or TCP timestamps | The port changes at a reconnection, and the timestamps belong to the machine |
| A credential for each process | The options are the credential, and the fault is that they were copied |

## Still open

The first two, and 3 over TCP. On a Unix socket, [the command line](second-guest-displaces-idle-one.md) decides 3 and 4.
