# Retries and hedges under overload

The audit's final read-back, with no fault in force, caused waits of 6 to 12 s and failovers
([audit.md](audit.md), finding 21). It has 20 clients with 16 reads of 512 KiB each in flight.

## The cause

The first guess was the read hedge, and `039a7c5` made its delay follow the latency. That was a small part.
A frontend repeated every unanswered request after 500 ms. The controller recognized a read that it was still
working on, but not one whose reply was in a link's queue, so it read the blocks and queued them again.
Once the queue was longer than 500 ms, each attachment added its window of 4 MiB to it twice a second. Repeated
writes did the same in the other direction.

## Options

| Option | Verdict |
|---|---|
| A timeout that follows the latency, as in TCP | Not built. A burst is late before its first sample, and a long timeout delays the recovery from a real loss |
| Ask whether the request is pending, and repeat it only if not | Chosen. The answer follows any reply on the same link, so no latency causes a repetition. A real loss costs one more round trip |
| Charge late replies to a budget for hedges | Not built. The charge arrives after the burst has been hedged |
| At most 1 MiB of hedges in flight for each volume | Chosen. With a paused member, a window of large reads still ends within 100 ms in the simulator |
| A late confirmation hedges only the reads that are late too | Chosen. Confirmations share the data channel, so under overload every member looked paused |

Each part by itself, in the simulator (`scenarios/overload.rs`): bytes sent for each byte read, in 512 KiB
reads, by a controller without a replica. The receiver takes 5 MB/s.

| Build | From replicas, depth 1 | From replicas, depth 32 | To the frontend, depth 32 |
|---|---|---|---|
| All parts | 1.07 | 1.19 | 1.00 |
| Requests are repeated without asking | 1.07 | 1.73 | 2.80 |
| No limit on hedges | 1.07 | 1.74 | 1.00 |
| A late confirmation hedges at once | 1.98 | | |
| A fixed delay of 25 ms, as before `039a7c5` | 2.87 | | |

The test of `039a7c5` fails with the fixed delay too.

## Real processes

Five hosts and a client machine in network namespaces, with data in RAM; 10 volumes, each read by two clients,
half of them through `qvol attach`. Release builds of `6a501ce` and of this change ran side by side, three times,
on a machine with other work. "Sent" is the hosts' bytes on the wire for each byte read. Without any limit it is
1.36 to 1.52, because some controllers have no local replica and some readers no local controller.

| Limit and load | Before: time, s | Sent | After: time, s | Sent |
|---|---|---|---|---|
| 200 Mbit/s, 160 MiB, depth 1 (the link needs 6.7 s) | 7.5, 8.5, 7.9 | 1.55 to 1.64 | 7.1, 7.3, 7.1 | 1.50 to 1.60 |
| The same, all at once | 27.3, 25.9, 30.8 | 5.95 to 7.07 | 7.1, 7.2, 7.1 | 1.47 to 1.80 |
| 100 Mbit/s, 40 MiB of writes at once; the client's bytes | 12.2, 11.3, 12.3 | 3.48 to 3.79 | 3.7, 4.7, 4.2 | 1.00 |
| A sixth of a core for each host, 640 MiB, depth 32 | Stopped at 45 | Over 6.6 | 15.9, 20.3, 19.7 | 1.60 to 1.92 |
| A 17th of a core for each host, 320 MiB, depth 32 | Stopped at 45 | Over 4.0 | 21.1, 24.3, 26.1 | 1.91 to 2.06 |

Slow links alone caused no failover, not even with 1 s or 1 ms of buffer. A lack of CPU did: on a sixth of a core the
old build had 2, 0 and 4, and the new one none.

## What is left

- On a 17th of a core the new build still changed controllers 3, 9 and 0 times (before: 12, 2 and 7). Probably one
  iteration of the loop, which moves up to 1 MiB for each connection, then outlasts a lease. That was not traced.
- A read that waits over 2 s for a replica is hedged without limit, which probably explains the last row's 2.06.
- Requests still wait for those before them. The audit's read-back has 160 MiB in flight, which is 6 s at 27 MB/s.
