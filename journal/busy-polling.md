# Polling for a serial writer

## Problem

At depth 1 a write took 590 to 670 µs, against a target of half of Vitastor's 900 to 1,100. A trace showed five
wake-ups on its path, of 35 to 60 µs each from the sender's call to the receiver's first instruction. Four are
qvol's. Polling removes them, and spends the CPU that the user wants for rendering.

## When to poll

| Rule | Decision |
|---|---|
| Poll while recent sleeps were short, as the kernel's `haltpoll` does | Not built. A host at its peak sleeps for about 80 µs between independent writes, and would poll all the time for guests that do not wait |
| The controller flags its entries | Not built. A replica sees the same pattern without a new field |
| **A replica gets 32 entries in a row, each alone and within 1 ms of the last** | Kept, and [widened later](stall-tails.md#slow-runs-at-depth-1) |
| Yield while polling, and stop if that took long | Not built. Finding out costs a time slice, during which every volume of the node waits |
| **Poll only while at most half of the cores have a runnable thread** | Kept |

## Results

Three nodes on one disk of an idle 32-core VM, fio at depth 1 for 2 s, one build, alternating.

| | `busy_poll = false` | `true` |
|---|---|---|
| Mean latency, µs | 670, 591 | 463, 409 |
| CPU for each write, µs | 398, 335 | 836, 800 |
| Context switches for each write | 5.1, 5.2 | 0.8, 0.4 |

So such a guest runs 45% faster, for one otherwise idle core on each of two hosts. A Poisson load of 1,000 writes
a second on one volume never starts it, which a unit test checks. It is on by default because a guest that waits
for each write is a build that waits for `fsync`, and the cores are not taken from anyone. They do draw power.

## A guest at depth 16, and the tail at depth 1

QEMU keeps at most 16 requests in flight, so the latency bounds one volume's rate. `benchmarks/cpu --loads write-16` on an idle 32-core VM, three alternating runs of 1 s:

| | Writes, k/s | Median latency, µs | CPU for each, µs |
|---|---|---|---|
| On the disk | 15.8 (15.7 to 16.3) | 922 | 106 |
| There, with every shard polling after each write (a bound) | 21.3 (20.5 to 22.5) | 659 | 191 |
| On tmpfs, in another run | 21.0 (19.4 to 21.9) | 741 | 109 |

So the wake-ups stand in the way of the target of 20,600, and polling would reach it for 80% more CPU.

At depth 1 the median is 322 µs on the disk and 175 on tmpfs, but the p99 is 1.3 to 1.4 ms on both. That is about the poll time plus a write. The guess is that the kernel
queues a woken thread behind the one that polls; it was not traced. The target of 240 µs is out of reach on this disk, where two durable writes at once take 204 µs.

The commit "Yield while polling, and poll for a guest that keeps QEMU's queue full" has a change for each. It is reverted, because only a saturated machine was left to measure it on,
where nothing polls. Its unit test passes; whether its rule recognizes a real guest is unknown.
