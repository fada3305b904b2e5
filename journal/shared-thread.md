# One thread for the gateway and its shard, under light load

## Problem

At 2,000 writes a second, a write has 5 to 7 context switches, and each costs about 25 µs and cold caches. Two of them pass the write to the
local shard and its acknowledgement back. Little else is left in the loop. A gateway's iteration makes one `epoll_wait`, one call for each socket with work, and one to wake a sleeping shard.

The [two threads](threads.md) exist because a submission to a hung disk blocks. That must still stall no guest.

## Options

| Option | Outcome |
|---|---|
| The gateway's thread runs the shard | Not built. The ring belongs to one thread, and the thread that blocks must not be the one that a hang leaves to serve |
| Both threads wait in the gateway's epoll instance, which wakes the last to sleep | Not built. It needs no timer. But two threads would collect events at once, and no socket may be read before its hangup is known |
| The shard's thread always runs the gateway, with a check every 20 ms | A prototype saved 10% of the CPU. It lost a fifth of the peak rates, and a blocked shard stalled guests for 24 to 37 ms |
| **The shard borrows the gateway only under light load, with a check every 4 ms** | Kept |

The shard asks for the gateway, so a hung one never gets it. It leaves the gateway in a slot during each of its own iterations. An iteration of over 2 ms ends the
sharing for 250 times as long, so a slow disk delays guests for at most 0.4% of the time. An idle host does not share, and has no check. Nor does a host with
several disks, where most messages would still need a wake-up.

## Results

`benchmarks/cpu` on an idle 32-core EPYC VM, with three nodes on one ext4 disk. Cells are medians of three alternating runs of 1.5 s, with
`shared_thread = false` and then `true`. Two builds ran, on two machines.

| 2,000 writes a second over 15 volumes | CPU for each write, µs | Again, with ranges | Context switches | Median latency, µs | p99, ms |
|---|---|---|---|---|---|
| All guests on one host | 501, 463 | 434 (423 to 493), 412 (404 to 433) | 5.6, 4.1 | 1,028, 922; 823, 831 | 2.4, 2.2; 1.8, 2.0 |
| Guests on three hosts | 587, 506 | 549 (539 to 561), 482 (475 to 499) | 7.0, 4.7 | 1,020, 954; 889, 930 | 2.6, 2.4; 1.9, 2.4 |

So it saves 5 to 14% of the CPU, and the latency moves either way. Beside 32 spinning processes, the threads hardly share, and the CPU was 291 and 280 µs.
A file system that was frozen under this load stalled the guest for at most 24 ms, in one run on a busy machine.

The first version also shared while it [polled](busy-polling.md) for a serial writer. That saved 23% of the CPU, but the median latency rose from 428 to 498 µs.
Loops that poll now stay apart, and it is 428 and 432 µs. At depth 16 the loops are too busy to share.

`hosts.gateway_changes_threads` starts each event while the shard has the gateway. In single runs on a busy machine, the longest stall was 25 ms over 402 short freezes (53 ms in another run, with one),
46 ms over 62 planned restarts, and 11 ms over 20 additions and removals of a disk.

## Why its cases missed their fault

They wait until the shard has the gateway, and in one CI run it never had. Both limits are in wall time, so preemption counts. At a load average of about 130 on 32 cores, with 2,000 writes a second for 10 s:

| node1's priority | Iterations of over 2 ms | Share of the time borrowed | Runs |
|---|---|---|---|
| Default | 93 to 126 | 0% | 5 |
| **Nice -20** | 10 to 24 | 14 to 27% | 3 |
| `SCHED_FIFO` | 5 to 20 | 17 to 62% | 5 |

Each such iteration ends the sharing for at least 0.5 s. And at that rate, the two loops' utilization was at times 0.45 to 0.5, where the limit is 0.55.
So the cases raise node1's priority, and repeat a load without an event up to five times at 1,200 requests a second. `SCHED_FIFO` was dropped, because one `execve` of 80 took 1.1 s under it.

## A panic of the borrowed gateway

The shard returns the gateway when it unwinds. At first it did so after the gateway's own panic too, so a half-updated gateway served until the shard had closed its disk.
Now a panic ends the gateway's loop on either thread, and its own thread resumes the panic.

## Not done

Batching the mailbox's pushes, and caching its look-up: together they are about 1% of the gateway's profile. The transport's own code is under 4% of it.
