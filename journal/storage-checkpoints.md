# Storage: checkpoints without deadlock or stalls

## A tail larger than the WAL

Copying tails forward inside the WAL needs room in the WAL, and deadlocks when a tail of several MiB meets
a WAL of 1 MiB. Taking the snapshot only when a checkpoint starts deadlocks too: the snapshot then
includes mutations that wait for room, and it may not be applied before they are durable.

So the snapshot is taken inside the mutation that fills a generation, and goes to a file of its own.
Each generation fits the WAL by construction, and any number of them can wait in memory.

## Pacing

A checkpoint frees 3/8 of the WAL at once. Unpaced writers run at full speed and then stall for most of a
sweep. The engine counts the swept fraction as already free, and spaces batches so that the remaining
headroom would last 15 ms. In overload the headroom settled near zero, so a node that crashed then had
no room until its first sweep ended. A sixteenth of the WAL is now kept back.

Each constant by itself; [storage-io-backend.md](storage-io-backend.md) describes the benchmark (8 × 512 MiB,
128 MiB WAL, 1.5 s each). The base has a sweep depth of 64, one open batch at a time, and 30 ms.

| Change | Load | Base | Changed |
|---|---|---|---|
| Sweep depth 16 | Uniform, writes/s | 28.5k, 28.0k, 31.5k | 18.7k, 19.4k, 23.1k |
| Sweep depth 128 | The same | | 20.1k, 19.3k, 28.2k, with stalls up to 199 ms |
| Sweep depth 16 | 16 in flight, p99.9 in ms | 5.7, 6.6, 6.1 | 3.0, 2.4, 2.8 |
| Sweep depth 8 | 1 in flight, p99.9 in ms | 2.2, 1.8, 2.0 | 0.8, 0.8, 0.9 |
| Two batches at a time | Zipf, writes/s | 31.5k, 43.0k, 45.9k | 42.9k, 45.3k, 49.3k |
| Headroom lasts 10 ms | The same | | 49.2k, 48.9k, 46.2k |

No fixed depth is right, so it follows the headroom, from 8 to 64. A second batch starts only once it holds
32 KiB, because at a host's usual 6,000 writes a second more batches would only cost CPU. An extent with a
quarter of its table pages changed has its whole table written in one request; that was not measured alone.

All together, commit `d99cdbb` against `985cb9a` (8 × 256 MiB, 128 MiB WAL, 4 s each):

| Load | Before | After |
|---|---|---|
| Uniform, writes/s | 33.8k, 37.1k, 25.5k | 30.5k, 28.2k, 32.7k |
| Uniform, p99.9 in ms | 20, 17, 24 | 28, 33, 20 |
| Zipf, writes/s | 63.2k, 53.9k, 52.2k | 55.7k, 55.7k, 58.6k |
| Zipf, p99.9 in ms | 14, 16, 16 | 11, 11, 11 |
| 16 in flight, writes/s | 18.2k, 21.0k, 18.0k | 21.0k, 20.0k, 21.7k |
| 16 in flight, median and p99.9 in ms | 0.36 and 9.4 | 0.68 and 2.4 |

Peak rates did not move beyond the noise. Below the peak the tail is four times shorter and the median
twice as long, because a shallow sweep runs most of the time.

## Do the tests bite?

Each of these was removed once, and a test failed: erasing frames after a torn one; syncing the WAL and
checkpoints at start; the sweep's syncs; keeping the sweep's punches, and its writes, off a reserved side;
refusing a bypass on blocks being swept; rewriting after a failed bypass; repeating a read that a sweep
overtook; pacing. Removing the check for a table read that a sweep overtook failed nothing, because
simulated reads always saw the newest data. Now every other read sees the oldest, and three tests fail.

Bugs found on the way: a generation whose only change was a commit was never checkpointed while idle;
repeating a read after every sweep could starve it on a small WAL; and the block cache hid a corrupt block
from the read that repairs it (found by the simulator).

## Sustained small writes, end to end

fio over NBD to three nodes on one disk, 8 filled volumes at depth 32. The same build gave 46k and 65k zipf
writes a second within 20 minutes, so only adjacent runs compare, and differences under 10% show nothing.

The sweep submitted a request whenever one completed. Now it waits until half of its queue is free, and
the queue holds up to 96. A write of one buffer needs no iovec (0.7% of the profile). Links also changed
from BBR to CUBIC ([storage-large-writes.md](storage-large-writes.md)); these were not measured apart.

| Run, one pair each | Before: writes/s, CPU in µs, p99.9 in ms | After |
|---|---|---|
| Uniform, 256 MiB volumes, 3 s, a queue of 128 | 31.8k, 73, 66 | 33.5k, 63, 34 |
| Zipf, 512 MiB, 4 s, a queue of 128 | 64.7k, 39, 16 | 68.6k, 36, 20 |
| Uniform, 512 MiB, 12 s, 4.6 times the WAL | 24.8k, 81, 27 | 25.4k, 68, 27 |
| Zipf, 512 MiB, 8 s, 6 times the WAL | 46.1k, 51, 20 | 50.0k, 47, 17 |

The last two rows compare whole builds, with the other changes of that day. The targets of 60 µs for a
uniform write and 52k zipf writes a second are missed. The limits:

- **Uniform rate.** A write costs 2.87 device writes, so 25.4k a second are 73k. fio reaches 75k to 87k.
- **Uniform CPU.** fio itself needs 10 µs of system time for each batched direct write, and 14 µs unbatched.
  So about 28 µs of the 68 are the kernel's block path. Of the rest, only the allocator (10%) and copying
  (5%) stand out. With three nodes on one disk, 4% is contention for the scheduler's lock.
- **Zipf rate.** A write costs 1.3 device writes, so 50k a second are 65k, and the event loops are about
  80% busy. Both bounds are near.

Not kept:

| Idea | Result |
|---|---|
| Merging writes across small gaps | Not built: a generation's 24,000 writes lie 43 blocks apart on 4 GiB, and the gaps would have to be read |
| Less table I/O, fewer WAL reads | Nothing to gain: 0.02 reads per write, and a dense extent's table is one request. The sweep never reads the WAL |
| A WAL of 512 MiB | Zipf: 1.06 device writes per write instead of 1.18, but 484 MiB of memory instead of 261, and no higher rate (50k in one run) |
| tcmalloc | The allocator's share of the profile fell from 10% to about 3%, but its one zipf run (55k, 41 µs) was worse than its neighbours' |
| A queue of 256 | Uniform p99 35 ms instead of 23, at the same rate |

## Fewer disk requests for each write

The same load on 8 filled volumes of 1 GiB. Runs are 3 to 5 s after 2 or 3 s of warm-up, and variants alternate. Disk
writes are from `/sys/block`, and include flushes. A small write costs this disk about 13 µs and a large one 0.65 µs for each
KiB (fio, 4 to 128 KiB). By that model both loads keep it fully busy: a uniform
write takes 3.05 requests and 29 KiB, a zipf write 1.15 and 18 KiB, of which 11 to 12 are the three WALs.

**Skipping overwritten blocks** (kept). A sweep runs while the next generation fills, so many of its hot blocks are
already obsolete. It now skips those whose replacement is durable.

| Zipf | Before | After |
|---|---|---|
| Writes a second | 45.1k, 39.6k, 38.6k, 40.0k | 49.9k, 44.6k, 44.3k, 42.8k |
| Disk writes for each | 1.32 to 1.34 | 1.14 to 1.17 |

Leaving the old table entry too would have been simpler, but bit rot in the WAL's last batch would then bring back an
old version that the replica's progress denies. With the new checksum in the table, the block is corrupt instead. Without
the check that the replacement is durable, the random crash test fails.

**Table entries in the checkpoint** (commit `5f8b3b0`, reverted, never crash-tested). Each sweep rewrites all 32 MiB of
table. Writing it three times cost 12% of either rate, so not writing it promised 6%. Dense overwrites went into a list in
the checkpoint, and the pages were written every fifth sweep. The bytes fell as planned, from 28.7 to 25.5 KiB for a
uniform write and from 18.1 to 15.6 for a zipf write. The rates did not show it:

| Writes a second | Table in every sweep | Entries in the checkpoint |
|---|---|---|
| Uniform, mean of 8 runs | 23.0k (19.7k to 26.1k) | 23.3k (20.5k to 28.0k) |
| Zipf | 45.8k, 43.4k, 61.5k | 47.6k, 48.8k, 51.3k |

That does not pay for a second home of table entries in the format. It could not help a host whose writes spread over
terabytes either, because few of them share a page.

Two runs each changed nothing beyond the noise: a generation of 0.43 of the WAL, a sweep depth of up to 192, pressure
that starts later, a shorter pacing time, and overlapping batches only from 256 KiB. A depth of up to 48 lost 5%.

## One volume at depth 16

The guess was that the sweep's requests delay the WAL's, so that better timing would reach 16,000 writes a second.
Each variant ran on one volume of 1 GiB beside seven quiet ones. The sweep after the restart falls into some runs.

| Variant | Writes a second | p99, ms |
|---|---|---|
| **A sweep depth from 8** | 12.1k, 10.5k, 10.1k, 10.8k, 11.2k | 2.9 to 3.7 |
| From 3 / from 16 | 11.0k / 11.0k | 3.0 / 3.9 |
| From 24 / from 48 | 10.7k, 11.2k / 11.3k, 10.7k | 4.3 to 4.9 / 6.1 to 6.5 |
| One sweep request for each logged block, sent with the batch / when it is durable | 10.2k / 11.7k | 3.0 / 2.5 |
| One batch at a time / up to four of any size | 11.9k / 12.3k | 3.2 / 2.8 |
| The third copy in batches of 256 KiB / 1 MB | 10.1k, 9.9k / 12.1k, 11.4k | 4.0 to 4.7 / 3.3 to 3.7 |

Timing only moves the wait between the median and the tail, because the disk is nearly full. At 6,000 writes a second
a deeper sweep saved no CPU either (225 to 243 µs against 232), and tripled p99.

fio shows the limit without qvol. 16,000 writes a second are at best three streams of 1,000 durable 68 KiB appends, beside
three of 13,900 random 4 KiB writes. Under that load an append takes 0.68 to 1.23 ms (nine runs, at depths of 8, 16 and 32;
median 0.95), against 0.32 to 0.48 alone. Sixteen writes at that rate have 1 ms, of which the client and the peer link need
0.23. So three replicas that apply in place on this one disk end near 13,500 a second, with perfect batches. On a
range of 128 MiB, where the sweep has little to do, the same path reaches 18,000.
