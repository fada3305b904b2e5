# The local cluster: addresses, processes and readiness

`qvol dev` carries every real-process test, so its own races would show up as flaky faults of the
system. Tests run many clusters side by side, and kill and restart their nodes.

## Addresses

A port is only known to be free while it is bound, and a killed node binds nothing.

| Option | Why not |
|---|---|
| Bind port 0 and record the result | The kernel hands the same ephemeral port to an outgoing connection, or to another cluster, while the node is down |
| Probe a random range below the ephemeral ports on 127.0.0.1 | 22,768 ports. A 600-node cluster takes 2,406 of them, and a probe cannot see the ports of a stopped cluster |
| A registry of port ranges, under a lock | Needs a place that all users share, and cleaning up after deleted clusters |
| A supervisor that holds the sockets | A killed node would no longer refuse connections, so the fault would be a different one |

Chosen: a random address out of 127.0.0.0/8 for each cluster (16 million), with a probed range below
the ephemeral ports, which only has to avoid wildcard listeners. Linux routes the whole network to
loopback with no setup. The source address of a client stays 127.0.0.1.

## Processes

There is no supervisor: a pid file holds the pid, its start time and the boot id, so a reused pid is
never signalled. It also holds the inode of `run/`, because tests copy cluster directories, and `down`
in a copy must not kill the original. A zombie counts as exited only when its thread count is 1: after
SIGKILL the main thread is a zombie while others still hold the ports and the data directory's lock.

`down` sends SIGKILL. With every node stopping at once there is nobody to hand a controller to, and
an acknowledged write is durable anyway. `dev node stop` is the orderly exit.

## Readiness

Nodes report `READY=1` on one `NOTIFY_SOCKET`, the path that systemd uses, so every test exercises it.
Polling the NBD socket would have been 600 connections in each round, and a bound socket does not mean
that the node has started.

Wrong guess: that the Unix socket limit of 107 bytes could be left as a clear error. Test runners
make long temporary paths, so the sockets move to a private directory under `/tmp` instead.
