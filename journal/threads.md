# A thread for the gateway and for each shard

## Problem

One thread served guests and submitted disk I/O. When the device hung, io_uring's submission slept in the kernel, and
every guest of that host waited, even those with no replica there. A start waited for the disk too. On a loop device whose
backing file system is frozen, the old binary serves nothing for the whole fault. Now the longest stall in that test was
25 and 37 ms in two runs of a debug build on a loaded machine.

## Links

| Question | Rejected | Chosen |
|---|---|---|
| How a connection finds its thread | A port for each shard: firewalls and the host table would change. A plaintext preamble or SNI: each thread would need its own flood limits, and an unauthenticated peer could fill a shard's queue | The gateway does the handshake, admits the process, and passes the connection on after the hello |
| Who owns the connections | One thread for all sockets: a hop for each replica write, and all encryption on one core | Each thread has its own `Links`. Addresses and peer processes are shared under one lock |
| Control messages of shards | A control link for each pair of endpoints: the handshakes of a storm grow with the square of the shards | An envelope names both ends, and the gateways' link carries it |
| Duplicates | Each thread ranks the processes that it sees: a shard with no connection to the newer one would admit the older | One table. Each connection holds a token of its process |

A dial back, a silent connection and a replaced process now concern several threads, so each is passed on in memory.

A gateway's address has no incarnation. Most senders want the host's current gateway and do not know one. A second gateway in a
process, as for a duplicated name, is a `Host` with an instance id of its own.

## What the gateway used to take from the disk

| | Now |
|---|---|
| The catalog and the known addresses | In the state directory, imported once |
| The disk's id, which tells a restarted host from its replacement | A machine id in the state directory. The first version reported no id until the disk was open. So after a restart, the first plain client to write fenced those that had shared its role. Reading the uses of that id found it; no existing test did |
| The disk's birth time, which ranks duplicates | The lowest rank until the shard's thread has read it |
| The lock, which kept a second node out | The peer port. A lock without that port is a predecessor with hung I/O, so the shard waits for it |

## Cost

Three nodes and `qvol bench` on one 8-core virtual machine, 8 volumes of 64 MiB. Both clusters stay up, and runs of 1.5 s
alternate. Each cell has the median and the range of 7 runs, or of 3 for the peak rates. The new build has the core's
split and the threads, and no other change. The machine shared its hardware with other benchmarks.

| Row | Disk, one thread | Disk, threads | tmpfs, one thread | tmpfs, threads |
|---|---|---|---|---|
| Depth 1, median latency, µs | 376 (324 to 406) | 362 (313 to 392) | 158 (141 to 180) | 160 (136 to 171) |
| Depth 1, CPU for each write, with polling, µs | 818 | 1,089 | 419 | 569 |
| 2,000 writes a second, CPU for each, µs | 323 (251 to 377) | 326 (298 to 396) | 381 (315 to 425) | 409 (365 to 501) |
| 4 KiB writes, thousands a second | 32.7 (31.7 to 41.4) | 30.8 (26.6 to 37.2) | 80 (80 to 89) | 115 (114 to 154) |
| 4 KiB reads, thousands a second | 324 (304 to 351) | 247 (242 to 267) | 315 (310 to 397) | 247 (197 to 247) |
| 1 MiB writes a second | 398 (397 to 443) | 275 (270 to 301) | 769 (712 to 957) | 1,115 (1,097 to 1,126) |

The worse runs: three other comparisons of the CPU at 2,000 a second on the disk gave 369 to 482, 399 to 493 and, with all cores
busy, 284 to 379 µs. So expect up to a third more. A write has 5.1 context switches instead of 3.3, because the controller's own
replica now wakes twice. A second comparison of 1 MiB writes on the disk gave 337 and 319.

Reads lose a fifth at the peak, and cost 18 µs instead of 10. Each now crosses to the shard and back. The profile has no single
cause: wake-ups, copies between cores, and about a tenth in `malloc` and `free` across threads. One arena made it worse.

## Tried for the wake-ups

| Change | Result |
|---|---|
| The queue wakes only a sleeping receiver, once for each iteration, after the sockets are written | Kept. Not timed by itself |
| The gateway polls while a local shard polls for a serial writer | Kept. Without it the median latency at depth 1 was 553 µs instead of 489, and on tmpfs 273 instead of 209. It costs a second idle core |
| A local acknowledgement does not wake a gateway that waits for a peer's. This replaced the [suppressed wake-up](third-copy.md#the-controllers-own-disk) | CPU for each write went from 326 to 321, 409 to 399, 379 to 368, 404 to 408 and 493 to 520 µs. Under 5%, so both are deleted |
| Pin a host's two threads to one core | 388 µs instead of 482 at 2,000 a second, as little as one thread. But depth 1 took 1.15 ms, and a shard's checkpoint would delay the gateway. Rejected |

## Tried for the peak rates

The same kind of machine, with 8 volumes of 32 MiB. All clusters stay up, and runs of 1 s alternate. Figures are medians of 4 to 9 runs.
Two identical clusters differed by 19% in one comparison, so no smaller difference is certain.

| Change | Result |
|---|---|
| A trim threshold of 64 MiB instead of 16 while the process is busy | Kept. A 1 MiB write on tmpfs takes 0.2 page faults instead of 30. The rate went from 903 to 1,094 a second and the CPU from 6.5 to 5.6 ms; an earlier comparison with 256 MiB removed the faults and gained no rate. Idle nodes had 25 to 39 MiB, against 25 to 41 |
| `M_TOP_PAD` of 64 MiB in addition | Nothing more |
| One look-up of a mailbox for each iteration; timeouts and grades in nanoseconds | Kept, as each removes about 1% of a read's profile. Together, 251k reads a second against 241k, which is noise |
| mimalloc 2.0.9, preloaded | Reads cost 15.2 µs instead of 17.2, and 4 KiB and 64 KiB writes the same. Too little for its [idle memory](data-path.md#second-round) |
| No fast bins, or a larger thread cache, in glibc | Nothing |
| A `WorkBudget` of 1 MiB | Nothing in any row |
| Polling for 40 µs after an iteration that posted 16 messages | 178k reads a second instead of 209k |
| A least link window of 1 MiB | Nothing on tmpfs |
| That window, a least disk window of 1 MiB, or a disk queue of 4 ms | 5,100 to 5,300 writes of 64 KiB a second on the disk instead of 4,200, with overlapping ranges. The shard now allows the longer queue while it has no light guest |
| Give only the oldest read a timer | See below |

`Reads::start_read` put a new read into `hedged`, and `advance_read` put one that has asked every member into `pending`. That is the reverse
of the [design](latency-estimator.md): each read has a timer, and only late reads give samples. So disks that slow down gradually cause
hedges. Exchanging the two passed every scenario, but three comparisons gave 17%, 3% and 13% fewer reads a second, and 16% fewer without the
samples from the gaps between replies. Presumably a local mean of 2 ms lowers that member's grade, and reads move to other hosts. That is not
traced. The exchange was made all the same, after the table below was measured: hedges add load to disks that are already slowing down.

With the kept changes, on the disk, against the single thread before any flow control:

| Row | One thread: rate; CPU, µs | Now |
|---|---|---|
| 4 KiB reads | 337k; 7.5 | 251k; 15.8 |
| 4 KiB writes | 36.3k; 41 | 30.2k; 65 |
| 64 KiB writes | 6,584; 301 | 4,424; 450 |
| 1 MiB writes | 347; 4,800 | 409; 6,345 |
| 2,000 writes a second: median latency, µs; CPU | 881; 358 | 982; 506 |
| Depth 1: median latency, µs; CPU with polling | 440; 938 | 439; 1,393 |

In one run of each isolation row on tmpfs, the light p99 went from 15.9 to 17.2 ms beside large writes, from 13.3 to 11.6 beside large reads,
and from 22.4 to 17.1 beside depth 128. The second build also had the shard's newer window.

## The number of threads

A storm of 600 nodes once failed because `fork` returned EAGAIN, with over 22,000 threads on a machine whose `kernel.pid_max` was 32,768.
The same storm with 12 nodes, sampled every 0.2 s, shows whose they were. These are the counts for each node, at the peak of their sum:

| | 0.2.0 | Mapped layout |
|---|---|---|
| Threads that always exist, with the `socket-closer` process | 12 | 14 |
| Disk workers | 11.4 | 1.9 |
| The kernel's io_uring workers | 7.2 | 1.0 |
| Tokio's blocking threads | 1.7 | 1.3 |
| For 600 nodes | 19,400 | 11,000 |

The sparse layout opened, extended and synced files for each replica, each on a worker. Both kinds of worker are limited to 128 for each disk.
Only Tokio's two pools had no useful limit, 512 each, and now have 8. The storm prints its threads by name.

## What remains

- Linux ends a killed process only once its disk I/O has ended, and its sockets stay open until then. SIGTERM closes them first.
  Only a process for each disk would avoid that.
- The start reads the config, the certificates and the state directory, and the executable's pages can be evicted. So the root file system
  must answer.
- Status calls a disk hung only if it blocks the shard's thread. One that merely completes nothing shows as degraded volumes.
