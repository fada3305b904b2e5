# Deferring the third copy

## Problem

At the user's real rate nothing batches, and a write cost 330 to 470 µs of CPU, mostly wake-ups and exits to
the hypervisor. Three of its eight wake-ups, one of three disk submissions and two of five sends serve a copy
that the commit does not wait for. A block trace at depth 1 also showed the three replicas' flushes running
one after another on their shared disk, 60 to 70 µs each.

[data-path.md](data-path.md) had dismissed the idea, because a volume at 133 writes a second "would have to lag
by 50 ms" and the third replica "could no longer hide a slow disk". The first is true and harmless. The second
is answered by a hedge.

## Design

The entries wait in a queue for each peer, in front of the link, and leave in order. So the protocol sees only
a slow link, which the model checker already covers, and a lease cannot announce an entry that is still queued
because it counts as in flight.

To choose the member, a moving average of each one's latency was considered. It needs a rule for a member that
is silent, and a correction for the batch's own delay. A race is simpler: one entry goes to all, and the last
to acknowledge it is deferred. The deferred member gets its backlog with that entry, so it tends to stay deferred.
An [average](latency-estimator.md) has since replaced the race.

## Results

Three nodes on one disk of an idle 32-core VM, fio for 2 s into new volumes, one build with
`third_copy_delay` of 0 and 50 ms alternating, no polling at depth 1. Each cell lists the runs.

| | At once | Deferred |
|---|---|---|
| 2,000 writes/s over 15 volumes: CPU for each, µs | 378, 330 | 302, 278 |
| Context switches for each | 4.2, 4.4 | 3.3, 3.4 |
| Median and p99 latency, µs | 765, 708; 2,056, 1,581 | 651, 626; 1,236, 1,073 |
| Depth 1: median latency, µs | 610, 585 | 585, 536 |
| CPU for each write, µs | 473, 440 | 398, 335 |

An earlier pair of builds gave 469, 307 against 313, 268 µs of CPU, and 626, 585 against 493, 493 µs at depth 1.

Batches of 256 KiB instead of 64 changed nothing at depth 16 (16.8k, 17.4k, 18.7k writes a second against
18.2k, 18.2k, 18.5k). Nor did overlapping WAL writes from two entries on, instead of from seven (17.8k, 18.2k, 18.6k).

## Costs

- On separate disks the commit no longer takes the faster of two members. The simulated fleet's quiet p99 rose
  from 0.47 to 0.59 ms.
- A member that freezes costs one write a hedge delay of 2 to 10 ms.
- A crash of the controller's host leaves up to 50 ms of writes on one surviving replica, until the third has
  resynced. Before, it left only those in flight.
- With 100 peers a batch holds one volume's entries, about eight at 133 writes a second, so the saving there is
  smaller than among three nodes. That was not measured.

## The limit at 2,000 writes a second

A C program that only does the unavoidable system calls (a Unix socket, one TCP hop, two durable io_uring
appends, no third copy, TLS, checksum or apply) took 153, 165 and 172 µs of CPU for each write. qvol took 261 µs
on prefilled volumes, and 23 more for its checkpoint. Half of Vitastor's figure is about 230 µs.

In qvol's profile 78% is the kernel, and three places that exit to the hypervisor (waking, the interrupt that
wakes another core, and notifying the disk) are 44%. In user space no function but `memmove` reaches 1%.

## The controller's own disk

While one member is deferred, the local replica's acknowledgement commits nothing until the peer's arrives. So
if a lone WAL write serves only such entries, the node disables the ring's eventfd, and collects the completion
when the peer or the hedge timer wakes it. That needs `DEFER_TASKRUN` (Linux 6.1); an older kernel wakes the
thread as before. The kernel can leave `IORING_SQ_TASKRUN` set, so the loop that posts completions stops when
a call posts none.

The guess was one wake-up and 25 µs for each write. It saved 0.25 wake-ups (3.23 to 2.98) and about 10 µs
([figures](data-path.md#second-round)). At this rate another request often arrives during the disk write, and
its batch then waits for that completion. The cost is that the resync throttle sees such a sync as lasting
until the peer's acknowledgement.
