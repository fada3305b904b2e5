# The controller's CPU

## Problem

The aim was half the CPU for a write and twice the reads, from local reads, batched messages and a short path. The controller cannot give that.
These are shares of all three nodes' samples in `perf`, on tmpfs, before the changes, in percent:

| Load of `benchmarks/cpu` | Kernel, all threads | Shards, user space | Gateway, user space | Of that: controller | Of that: B-trees |
|---|---|---|---|---|---|
| `rate` | 56 | 28 | 16 | 2.8 | 2.1 |
| `zipf-write` | 44 | 35 | 21 | 2.5 | 2.8 |
| `zipf-read` | 36 | 35 | 29 | 3.3 | 3.9 |

All runs had four cores of a VM with a load average of 40 to 240, and verified their data. **Five copies of one binary had median CPU figures
22% apart on `zipf-read`, and 53% on `read-16`.** So shares of one profile are the evidence for small changes, and a difference of medians under a quarter proves nothing.

## Kept

| Change | Its own gain |
|---|---|
| Rings instead of B-trees for send windows, results, reads and the fair queue, a heap for timers, and no work for absent reads | The gateway's B-trees fell from 2.1 to 1.0%, 2.8 to 1.2% and 3.9 to 2.3% of the three loads. The controller's own code fell from 2.5 to 1.7% of `zipf-write`, and not elsewhere |
| A read stays local unless that takes twice as long as a remote confirmation, plus 2 ms. The same floor delays its hedge | Encryption fell from 2.1 to between 0.6 and 1.3% of `zipf-read`. CPU for a read, in 9 alternating runs: 13.3 to 13.0 µs, and 33 to 29.5 on `read-16` |

Reads were already local on an idle host, and already overlapped their confirmation. On a busy one, a remote member that had served no read counted as instant, and
so got reads and hedges. Forcing all reads to be local, without hedges, gave 12.2 and 24.7 µs.

## What the confirmation costs

Nine alternating runs of 0.7 s, in µs of CPU for a read, with the ranges:

| | `zipf-read` | `host-read` | `read-16` |
|---|---|---|---|
| Two rounds in flight, as now | 13.0 (11.2-16.7) | 11.4 (10.3-23.9) | 29.5 (22.3-32.7) |
| One round in flight | 13.7 (11.2-18.3) | 13.9 (9.6-26.5) | 27.7 (21.3-47.6) |
| No confirmation (unsafe; a bound) | 8.6 (7.3-9.9) | 8.8 (6.4-14.2) | 14.2 (11.5-20.7) |

It is the largest cost that is left in the controller. Nearly all of it is in the kernel: two packets and two wake-ups for a round. The rounds of all
volumes in one iteration already share those packets, and fewer rounds gained nothing. So a round for each pair of hosts was not built.

A writer on its controller's node could read without a round, since only its own frontend writes under a later epoch until it is fenced.
After a fence it would read old data until it learns of that. This weakens a guarantee, so it was not built.

## Tried or estimated, and dropped

| Change | Result |
|---|---|
| One choice of the deferred member for all volumes, from a mean that follows only changes by half | In a third of the samples both peers woke for most writes. But 11 runs gave 326 and 320 µs on `rate`, and 346 and 370 on `rate-spread`, with as many switches |
| Collect postcard's single bytes on the stack | The gateway's encoding fell from 1.1 to 0.9% of `zipf-write`. Not worth its 35 lines |
| A list instead of a B-tree of the controllers that have input | No change in the profile |
| One message for a batch of appends, reads or replies | Not built. All handling of single messages is about 8% of `zipf-write` after the rings, and a batch would save under half of that. At 2,000 writes a second, a volume's batch has one entry |
| A `Message` below its 184 bytes | Not built. The largest variants are the hot ones, so boxing them adds an allocation for each |
