# Late writes of a closed TCP connection

## Problem

The audit on separate machines recorded 58 stale reads. A client was partitioned from its node for 15 s,
closed its socket with writes in flight, reconnected, and overwrote those blocks. 15 s after the partition
ended, its kernel retransmitted the closed socket's data. The FIN was behind that data, so the node saw an
open connection and started the old writes. The docs had named the mechanism and not its consequence.

## Options

| Option | Result |
|---|---|
| A client's first write on a newer connection closes its older ones | Built, then dropped before it ran. It needs no assumption about the client's kernel, but ends multi-connection over TCP, and breaks `fio --numjobs` and `qvol check`, which ignore the flag |
| Treat connections opened before the first write as one group | Not built. A multi-connection client that reconnects one connection at a time would close its own siblings for ever |
| A keepalive probe | Not built. A closed socket with unsent data acknowledges it |
| One byte of urgent data | Not built. A middlebox that clears the URG flag puts the byte into the stream |
| **Send the first byte of the next reply, and wait for its acknowledgement** | Kept |

Linux resets a connection that receives new data after `close` or `shutdown(SHUT_RD)`, as RFC 1122
(4.2.2.13) asks. Every reply starts with a magic number, so its first byte is known before the write starts.
Simple and structured replies differ in that byte, so with structured replies the reply after a probe is
always structured.

The cost is one round trip and at most one delayed acknowledgement, once for each later connection of the
same client. A client with one connection, and every Unix socket, pays nothing. `docs/nbd.md` has the two
cases that remain: a TCP proxy, and a client that moves requests between connections that are both open.
