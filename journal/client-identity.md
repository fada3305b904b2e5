# Identifying a client from its socket

## Problem

0.1.0 named a local client by its pid in the server's pid namespace, and by that namespace. A `qvol attach` that
restarted in a new container saw a fenced guest as a new client, and applied its write. In a container every
outside process has pid 0, so there one fence also refused every later guest.

## Options

| Option | Result |
|---|---|
| The pid and the start time | Both depend on the reader: on its pid namespace, its `/proc` and its time namespace. An outside process shows neither |
| The client's own namespace, from `/proc/PID/ns/pid` | Not built. It needs ptrace rights over QEMU, and a visible pid |
| The inode of `SO_PEERPIDFD` | Equal in all namespaces, and unique in a boot. It needs Linux 6.9; Debian 12 has 6.1 |
| Only the ID and the machine | Not built. A killed guest's fence would outlive it, so its restart would need a handover |
| **Record each attribute that is visible, and call two clients different only if attributes contradict** | Kept |

So `ClientId::may_be` is not an equivalence, and fences use it instead of `==`. Too little evidence fences too many
processes and never too few. 0.1.0's stored clients are such partial records, and need no migration.

A death is proven by a pidfd that the server holds, or by a pid of the server's own namespace. That a process cannot be
seen proves nothing. The inode of a namespace is reused, but only after all its processes have exited, so that proof stays true.

## Silence

Keepalives go out every second, and `TCP_INFO` says when the client's kernel last answered. Closing at `writer_timeout`
would be simpler, but would disconnect a sole guest in every short outage. The time alone is not enough either: the closed window
of a paused guest is probed at growing intervals, so the check also needs unanswered probes or a retransmission.

The first version cleared the flag only at its next check, 100 ms later. A guest that had just returned and written
was displaced in that gap. Any received data now clears it.

## A deleted volume

QEMU retries a refused handshake for all of `reconnect-delay`, so the old guest of a deleted volume hung. Nothing on the wire tells a
reconnection from a first start, which needs the refusal's message.
The tombstone names the writer, so that client's handshake succeeds, and its requests fail.

## The printed options

The default ID is random. One derived from the volume would make two guests that were configured separately one client over TCP,
and let one take the role from the other as if it migrated.

`$(...)` splits at spaces and ignores quotes, while a pasted line needs them. A percent-encoded URI works in both, and only
`-drive` takes one, so a socket path with a space gets that form.

## Two machines under one name

With the fences right, the test of a replaced host still failed: each of the two processes replaced the other's links, and both
guests hung. A process that returns after it was replaced is alive, so peers then refuse one of the two, by a rank that all of them
see alike. The first rank was the start time, with the earlier winning. That would choose the old machine if it had only been paused. The
birth time of the WAL file chooses the replacement in both cases.
