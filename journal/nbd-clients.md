# Serving NBD clients: closed connections and memory

## Requests of a closed connection

A client that gave up on a connection may have written newer data through another. So a request on a
connection closed without `NBD_CMD_DISC` must never start, while those before a `DISC` must.

| Option | Problem |
|---|---|
| Close at end of file | The requests before it have started by then, and a connection under backpressure is not read at all |
| Close at `EPOLLRDHUP` | Drops the writes of a client that sends them, sends `DISC` and closes without waiting |
| At `EPOLLRDHUP`, read the rest and scan its headers for `DISC` | Chosen. The kernel's socket buffer bounds the memory |

A pause can also fall between `epoll_wait` and the read, so that the events are older than the data.
Asking the kernel after every read would cost a system call for each connection and iteration. The
loop asks only if its input phase took over 2 ms or the event array was full, and waits again after
`EINTR` before it reads anything.

Over TCP a FIN can wait behind data that the receive window has no room for. No local check sees
that. The client's kernel resets the connection at the next reply; `docs/nbd.md` states the limit.

## The memory budget

Requests are up to 32 MiB, a volume without a quorum holds them indefinitely, and so does a client
that does not read its replies.

| Option | Problem |
|---|---|
| One pool, first come first served | One stuck volume takes all of it |
| A fixed share for each volume | 32 MiB times 1,000 volumes |
| Stream large requests in pieces | A half-received write would be half applied, and a simple reply cannot report an error after its header |
| Disconnect clients that do not read | A paused VM would lose its connection, and with it the writer's role, without being fenced |
| A share of what is still free | Chosen. It needs two counters and no queue, and stuck volumes get ever smaller shares |

A connection that holds nothing may exceed its volume's share with one request. The first rule for
that was "the volume's bytes plus the request fit in half of what is free". The test with four
non-reading clients on a volume failed under it: a fifth, well-behaved one could not write 32 MiB.
The rule is now "the volume's bytes plus twice the request fit in what is free".

No bounded scheme survives any number of stuck clients. About seven that each hold 32 MiB on one
volume, or fourteen on a host, block further requests of that size. Small ones go on.

## `NO_HOLE`

The protocol has a cheap zero entry, but it frees space, and the flag asks for the opposite. Such a
request is submitted as writes of a static zero buffer, 1 MiB at a time.
