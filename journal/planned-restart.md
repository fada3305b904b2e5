# The planned restart

A restart dropped every NBD connection. QEMU waited about 1 s, and fio and guests of libvirt 9.0 failed. A second process beside the first
is refused as a duplicate, so the process calls `execve` on itself and passes the sockets.

## The session continues

| Option | Result |
|---|---|
| A new session that claims the role again | Needs a config change for each volume. A TCP writer's number is then below the floor, so the late-write rule closes it |
| Pass the requests in flight too | The whole request queue becomes a format that two releases must read |
| Keep the session's id and counters, at a moment without requests | Chosen. The controller sees a pause and a new link, so no rule changes |

## The disks close before the requests drain

The first plan finished the requests and then stopped the shards. Guests would then wait for the marker's sync, for the disk's last I/O and for the
release of the caches, none of which has a bound. Now the shards stop while the guests are served by the other two replicas. Only this order was built and measured.
Its cost: a cancelled restart must reopen the disks, and a volume that needs this host for its majority waits for about 2 s until the cancellation.
`ok-to-stop` excludes that, unless the restart is forced. A stopped shard keeps its slot, or its replicas would count as absent.

## Slow connections drain first

A guest under a rate limit can have a backlog of hundreds of milliseconds. If all connections paused at once, the others would wait for it, or the
host could never restart. So a connection with a request older than 25 ms pauses alone, and the rest pause once it is idle, for at most 40 ms at a time.
It must also be half as old as the oldest request, or one late request would keep a connection paused for another's whole backlog.
A fixed limit of 2 s refused every restart beside 60 queued writes at 10 IOPS, so that time now starts again while the backlog shrinks, for up to 30 s.

## Threads in disk I/O

`execve` waits for every other thread, with the sockets open and `socket-closer` gone. So the restart also waits until no thread is in state `D`, and
otherwise exits as on SIGTERM. It checks again after the drain. A disk that starts to hang after that still blocks the `execve`.

## Growing a running guest's disk

QEMU's `block/nbd.c` learns a size only in a handshake, and `nbd_co_truncate` refuses anything larger. It reconnects only at its next request, and without
`reconnect-delay` that request fails. The server cannot see that option, so it may not close a guest's connection on a resize by itself. So `volume resize --domain`
checks the domain's XML for `<reconnect>`, asks the guest's frontend to close the connection, causes one read, and calls `blockresize`.

## Measurements

Four cores of a shared 32-core VM with a load average of 30, with the store up, over a Unix socket. The longest write of fio (4 KiB, depth 4, verified) was 27, 25 and 20 ms
in three runs of 7 restarts each, and 8 and 10 ms in two runs without. The log shows about 10 ms from the `execve` to the new program's first link.

The 1.0 s after a crash was QEMU's first delay after a refused connection, in a cluster without systemd's socket. With a socket that stays open and a start 100 ms after the kill,
a guest that reconnects at once had its next write after 212 to 250 ms in 6 kills. `RestartSec` was 250 ms, and is now 100 ms.

## Later changes

On two-core machines 3 ms apart, a reload cost a guest 168 ms in the median, and up to 599 ms. A trace on one machine was flat: 8 to 13 ms in `execve`, about 20 ms to start, and 10 ms of handshakes.
The following changes were not measured one by one.

- The controllers returned at the first status, while the disks were opening, so a takeover's pause followed the restart's. They now wait for the disks.
- The descriptor table starts with 16,384 entries. Linux waits for an RCU grace period at each doubling of a shared table.
- Before `execve`, the main thread takes a private descriptor table, and `socket-closer` closes the sockets in the old one. A thread that then hangs no longer holds them after a kill.
- After a crash, a node waited for its disk or for the lease before it replaced its own controllers. Its sessions now do that, as those of `qvol attach` did. Guests with plain names
  still wait about 250 ms longer, for the name check: 410 to 450 ms against 160 to 210 ms.
