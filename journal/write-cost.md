# What one write costs, beside the least that it can

**Method.** An idle 32-core EPYC VM, three nodes on its ext4 disk, and 2,000 writes of 4 KiB a second over 15 volumes: `benchmarks/cpu --loads rate`,
which verifies the data. The build is a plain `cargo build --release`. The *prototype* has NBD, checksums, TLS, a deferred third copy and a durable log, on one
thread for each node. It has no map, write-back, recovery or fair queues.

## Counts

For each write, from 0.8 s of `perf record` on the tracepoints of system calls, the scheduler, the network and the block layer. *Least* is one write that shares nothing
with another, without the third copy. At this rate a quarter of the writes share their disk request, so some counts are below it.

| | Guests' host | Second copy | Third copy | All | Least | CPU, µs |
|---|---|---|---|---|---|---|
| `epoll_wait` | 3.9 | 1.5 | 0.2 | 5.6 | 4 | 56 |
| `io_uring_enter` | 1.5 | 1.5 | 0.1 | 3.1 | 2 | 52 |
| `send` | 1.8 | 0.8 | 0.1 | 2.6 | 3 | 52 |
| `recv` | 1.7 | 0.8 | 0.1 | 2.6 | 3 | 18 |
| `pwrite` of the markers | 1.5 | 1.5 | 0.1 | 3.1 | 0 | 8 |
| Other calls, and interrupts | 0.2 | 0.1 | 0.1 | 0.3 | 0 | 22 |
| User space | | | | | | 155 |
| Context switches | 1.6 | 1.7 | 0.2 | 3.5 | 4 | In `epoll_wait` |
| Wake-ups sent | 1.8 | 0.9 | 0.1 | 2.8 | 3 | In `send` |
| TCP segments | 1.2 | 0.9 | 0.1 | 2.2 | 2 | In `send` |
| Disk writes, each with a flush | 0.74 | 0.76 | 0.06 | 1.6 | 2 | In `io_uring_enter` |

The last column divides the 363 µs (359 to 391) of three untraced runs by the shares of one profile. Tracing adds batching: the untraced runs had 4.2 switches.
Kernel threads take 94 µs more. A write makes 32 allocations and 30 clock reads, and its data is copied 8.4 times in user space.

So no needless wake-up, segment or disk request is left. The calls above the least are cheap: a `pwrite` takes 4 µs, and an `epoll_wait` or `io_uring_enter` that only collects takes about 2.
A send that wakes a thread takes 24 µs, and so does a disk submission, because both exit to the hypervisor.

## Beside the prototype

Medians of three alternating runs of 1 s, with the guests on three hosts. These were not read back.

| | 2,000 a second: qvol | Prototype | Depth 16: qvol | Prototype |
|---|---|---|---|---|
| CPU for a write, µs | 469 (448 to 480) | 199 (180 to 204) | 107 (92 to 111) | 48 (46 to 48) |
| Of that, in user space | 235 | 15 | 44 | 9 |
| Kernel threads, in addition | 98 | 91 | 21 | 19 |
| Context switches | 5.7 | 5.5 | 0.9 | 0.6 |
| Median latency in µs, or writes a second | 782 | 449 | 16.1k | 23.5k |

## What stands in the way

- **The target of 183 µs is below what this machine allows.** The prototype's time in the kernel alone is 184 µs. Only batching could lower it, which
  [adds latency and gains nothing among many peers](data-path.md#second-round).
- **Four fifths of the gap to the prototype is user space**, and it has no peak. The largest parts of the profile are the engine's append and commit at 5%, the gateway's
  protocol at 5%, and the markers at 3%. The same code takes 33 µs for a write under saturation.
- So the one large gain left was to lay out all of the code at once. The [optimized build](optimized-build.md) takes a third off the user time, and 12 to 17% off the total.
  Going further means a second, much smaller implementation of the steady state, which was not built.

A later profile, on tmpfs of a busy machine, was as flat: no function of qvol had over 0.6% of the samples by itself, and the sleeps and wake-ups in the kernel had a quarter.

| Considered | Most that it can save | Why not |
|---|---|---|
| No `epoll_wait` for a borrowed gateway that has only mail | 1.5 µs | Below what a run resolves |
| Markers in mapped memory | 10 µs | [A kill could tear a record](shard-cpu.md#what-failed-or-was-rejected) |
| No wake-up for the controller's own disk | 10 µs | [Built and deleted before](threads.md#tried-for-the-wake-ups) |
| Decoding a large payload without a copy | 4% of a large write, 7% of a large read through `attach`, nothing of a small one | The codec would need to know each message's payload |
