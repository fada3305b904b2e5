# The shard's CPU

## Problem

The goal was to halve a shard thread's CPU outside the storage engine. Call stacks divide that thread's time as follows, in percent, on tmpfs.

| Load of `benchmarks/cpu` | Engine | Links | Sleep and wake-up | Acceptor and queues | Marker |
|---|---|---|---|---|---|
| `rate`: 2,000 writes a second | 37 | 22 | 20 | 18 | 3 |
| `zipf-write` | 55 | 24 | 5 | 15 | 1 |
| `zipf-read` | 47 | 21 | 6 | 26 | 0 |

A flat profile misled at first: it shows B-tree functions without their owner, and the largest were not the shard's. So the shard's own code
is a third to a half of what lies outside the engine, and cannot reach the goal alone.

## Changes

The figures are percent of the thread's samples in the functions that each change touched, from one profile before and one after, on a 32-core VM with a load of 40 to 130.

| Change | Load | Before | After |
|---|---|---|---|
| A request skips the fair queue while nothing waits and it is in turn. One hash table holds each flow's state | `rate` | 3.9 | 0.6 |
| | `zipf-read` | 6.1 | 0.4 |
| | `zipf-write` | 5.2 | 4.0 |
| One slab holds the queries, in place of three B-trees. Its key is the storage's token | `zipf-read` | 13.1 | 3.3 |
| Credit and queue times are in hash tables | `rate` | 1.3 | 0.4 |
| Resync, scrub and import run only on their own input or deadline | `rate` | 0.85 | 0.4 |

Saturated writes still wait for the window, so they pass the scheduler. Rings for the held indexes, a hash index of the replicas, and leaving out the
second flush of the links were each below what these profiles resolve.

| 1,000 idle replicas, three samples each | One shard's thread |
|---|---|
| Before: each tick summarized every replica | 4.5 to 5.4% of a core |
| A summary lasts until the replica is touched, its lease ends, or the next housekeeping | 0.92 to 1.03% |
| The other scans of all replicas wait for a record to change | 0.76 to 0.90% |

## Result

In µs for each request, over three nodes, in two alternating runs. The later build also has other changes to the links, the scheduler and the engine.

| | Acceptor and queues | All outside the engine |
|---|---|---|
| `rate` | 51, 40 to 22, 25 | 175, 143 to 75, 99 |
| `zipf-write` | 5.0, 5.0 to 3.6, 2.9 | 13.8, 13.4 to 12.6, 10.1 |
| `zipf-read` | 3.5, 2.8 to 1.5, 1.1 | 7.2, 6.2 to 5.3, 3.7 |

The goal is missed for saturated writes and reads. What is left there is mostly TCP, AES-GCM and the copy in decoding.

## What failed or was rejected

- **Starting a read as its message arrives.** The storage learns the time later in the poll, so the read started on a clock up to 50 ms old. Two scenarios
  then saw an extra hedged read. Such reads now wait in a list until the storage has been polled.
- **A memory-mapped marker.** Its two `pwrite`s take 3% of the thread on ext4, or 7 of 386 µs for a write. A store of a record is not atomic, so a SIGKILL could
  tear it and put every replica in doubt. A failed or truncated file would raise SIGBUS in the whole node. A marker that is written less often would miss acknowledged votes.
- **A timer that stays armed.** Timers are 0.5% of the thread. The cost of a sleep is the context switch, and a write needs two for each replica: its message and its sync.
