# Sharing links and threads

A light guest's request waited behind every heavy message in its link's queue (64 MiB), in both sockets, and in each iteration of the
loops that it passed. Figures are from `benchmarks/isolation` on 8-core virtual machines, three nodes on tmpfs, one run each unless a
range is given. Their noise is 25% or more, so only large differences mean anything.

## The scheduler

The first plan had deficit round robin. That needs a quantum, and a list of new flows to get a light request past 45 heavy ones, where a
depth-1 writer of large entries is new each time. `flow::Scheduler` orders by virtual finish time instead: no constant, a pure `peek`,
and one ordered map for all flows. Its clock is the last *start* time. With the finish time, as in self-clocked queueing, a light item waits
for one item of every flow.

An item of cost 0 does not advance that clock. Light NBD connections were first queued at cost 0, and 100 light volumes then starved all
handshakes for 10 s. They now bypass the scheduler, which always gets its own budget.

## Bytes in flight

`TCP_NOTSENT_LOWAT` bounds only the sender's socket, and not the switch or the receiver's socket, which is the queue when the peer's thread is
the limit. So the link has its own window, measured by pings that the peer's thread answers. In a model of one path, with entries of 256 KiB:

| Rule | Result |
|---|---|
| Resize at each pong, 1 ms target, pings at half a window | 28% of a 1 Gb/s path of 20 ms: a burst's own transfer time counted as a queue |
| The same, with pings every 512 KiB and a target of a quarter of the path's delay | 54%, and 56% at 10 Gb/s and 2 ms: twenty pongs a round trip overshot tenfold |
| Resize once a round trip, by its least delay, at least two entries | 100%, but 10 ms of queue at 1 Gb/s: the base delay included an entry |
| **The same, at least one entry** | 99 to 100%; 1.6 ms at 10 Gb/s, 4.2 ms at 1 Gb/s |

| Real processes | Without the window | With it, at least 128 KiB |
|---|---|---|
| All links through one FIFO of 2 Gb/s: light writes a second, of 100; heavy MiB/s | 17; 112 | 80; 74, with 46 skips by the old window rules |
| Loopback, 64 KiB writes a second (three runs) | 9,181 to 9,991 | 8,270 to 9,077 |
| Loopback, 1 MiB writes a second (three runs) | 587 to 611 | 574 to 583 |

The least window is now 256 KiB, which halves the pings. That was not timed by itself. Connections that share a bottleneck each take the
others' queue for the path's delay, so one FIFO for many links still holds one entry of each.

The window first removed TCP's only sign of life. If the peer's kernel had acknowledged the whole window, and the peer then dropped the connection
in a partition, the sender never wrote again and got no reset. Each new message also postponed the idle timeout. A closed window now repeats its ping.

## Loop iterations

Each connection had its own quantum, so an iteration grew with their number. One budget for each phase (`WorkBudget`) showed no gain
that the noise did not hide, and with 4,000 connections the light p99 stayed at 1.0 to 2.4 s. Timing every iteration showed why: a volume
whose requests wait in its sockets holds little memory, so all 100 passed for light, and each iteration visited all 4,000 connections.
With turns by volume, and waiting connections off the list, that row's p99 is 264 to 599 ms (five runs), which still misses. The
shard had single iterations of 250 ms there.

The same trace, for the rows that still miss. Iterations of over 3 ms beside large writes took 1.6 s in the gateways and 1.3 s in the shards.
About 40% of that was waiting for a core, since three nodes and their clients shared eight. The longest, 17 to 55 ms, slept while taking page faults as
the buffers grew, which these machines serve slowly. Neither is a queue of qvol's, but buffers that are kept would avoid the second.

## Large NBD requests

Fourteen stalled requests of 32 MiB took the whole memory budget. Streaming them in pieces would bound each at 1 MiB, but a write that is
sent in part would then change data, which a test forbids, and a simple reply cannot report an error after its first byte. So a large request
stays whole. It is admitted after its volume has answered a query, which covers volumes without a majority, and a stalled one is evicted only while
another connection is starved.
