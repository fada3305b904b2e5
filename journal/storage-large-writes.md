# Storage: writing large entries once

An entry that is not committed must not overwrite a block, so it cannot simply go to its final place.
Through the WAL, every byte is written twice.

| Option | Verdict |
|---|---|
| Through the WAL | Simplest; twice the bytes. Still used whenever no side is known to be free |
| A free-space allocator with block addresses in the table | Not built: a discard would have to read the table to learn what it frees, and a crash in a sweep leaves addresses that the checkpointed free list contradicts |
| **Two block files; write to the side that the block is not on** | No allocator, and a discard punches both sides unread |

The data is durable before the WAL batch that refers to it. That costs a second flush, but recovery
needs no rule for a reference to torn data.

## Measured

Sequential 1 MiB writes, 8 MiB in flight, 8 prefilled volumes of 256 MiB, MiB/s per engine, 2 s each.
[storage-io-backend.md](storage-io-backend.md) describes the benchmark.

| Variant | MiB/s | CPU per 256 KiB, µs | p99.9, ms |
|---|---|---|---|
| A third of fio's durable overwrites | 717, 506, 638 | | |
| **Written once** | 346, 567, 512 | 133, 109, 98 | 72, 56, 52 |
| Through the WAL | 562, 567, 493 | 87, 67, 92 | 83, 57, 66 |
| Once, 8 batches in flight instead of 4 | 344, 609, 547 | 99, 99, 104 | 91, 47, 64 |
| Once, batches of 8 MiB instead of 1 | 367, 561, 480 | 89, 93, 89 | 101, 59, 65 |
| The same with one `fdatasync` per file instead of `RWF_DSYNC` | 393, 569, 476 | 105, 102, 110 | 88, 59, 76 |
| Once, never punching the old side | 162, 669, 569 | 147, 109, 123 | 93, 19, 25 |

Writing once was expected to double the rate. On this disk it gains nothing, and costs CPU to allocate
and punch. Through the WAL the three engines moved 3.3 GiB/s, more than fio can, so this virtual disk must
absorb rewrites of a small region in a cache, and only distinct bytes count. That is an inference; no
physical disk was available. Writing once stays the default because it halves the bytes that a device
has to write and wear (a test counts them). `EngineOptions::min_bypass_blocks` turns it off.

## Punching

At first the sweep punched the old side and the discarded ranges itself. The last row shows what that
added to the tail. Worse, a discard of a written 200 GB volume would have held the checkpoint until all
of it was freed, and with the WAL full, every volume of the node. Now a checkpointed list of unused
ranges is punched in the background, 8 MiB at a time. With that and the changes in
[storage-checkpoints.md](storage-checkpoints.md), sequential writes fell from 543, 564 and 537 MiB/s to 521, 439
and 473. The changes were not measured apart. A bounded stall is worth more than that rate.

## The bound of one stream, end to end

fio over NBD to three nodes on one disk: one volume of 512 MiB, 1 MiB at depth 8, 2 s a run. The device's
counters show 3.06 to 3.15 MiB written for each MiB of the guest, so the three copies are written once
(6.3 MiB with the bypass off). The guess in [data-path.md](data-path.md), that the disk is the bound, was
wrong: in the same minute three fio jobs wrote 1,571 MiB/s durably into holes, and 1,588 to 2,597 over old
data. The controller's thread was 81% busy, and its followers' 33%.

| Variant, alternating | MiB/s | p99, ms | One earlier run: MiB/s, p99 |
|---|---|---|---|
| Before | 318, 314, 309 | 93, 84, 75 | 360, 70 |
| CUBIC instead of BBR | 360, 358, 308 | 82, 72, 90 | 450, 73 |
| **CUBIC, and punches deferred** | 438, 446, 429 | 32, 34, 32 | 520, 32 |
| CUBIC, through the WAL | | | 412, 62 |
| CUBIC, batches overlap only from 1 MiB | | | 422, 55 |

In all but the first two of the nine alternating runs, the device also served discards of another process.

- **BBR** is this machine's default. Without the `fq` scheduler it paces each packet with a
  high-resolution timer, and setting one is an exit from the VM: an eighth of the controller's thread. Links
  now choose CUBIC, or Reno without the privilege, and only if the host's default is BBR.
- **Punches** lock the file, and on a file system that is mounted with `discard` they wait for the device.
  They now wait until no large write has come for 1 s, unless 4 GiB or an eighth of the free space is
  unused. A stream that rewrites less than that reuses both sides and allocates nothing, as in this
  benchmark. A longer one pays as before. The punches are postponed, not saved: small writes that followed
  6 GiB of them at once ran at 24k/s, against 29k to 34k in other runs.

Postponed punches then hit the next load. In the full comparison, the row after the sequential one (one volume
at depth 16 beside seven paced ones) had a neighbours' p99 of 8, 41 and 71 ms. So beside small writes a punch is
now 1 MiB, and is followed by a pause of nine times its duration. Three alternating runs of those two rows, with
volumes of 1 GiB:

| | Back to back | Paced |
|---|---|---|
| Writes a second | 8,002, 6,795, 6,556 | 10,661, 9,796, 8,284 |
| Neighbours' p99, ms | 16.5, 9.9, 13.6 | 4.9, 6.7, 7.0 |

With volumes of 512 MiB the difference was within the noise. So the guess that the punches also explained the
missed 16,000 writes a second was wrong. In four of these six runs, of both builds, the sequential row itself gave only
about 175 MiB/s; [the cause is the disk](#the-runs-at-175-mibs).

What remains is the controller's thread. Before these changes it took about 2 ms for each MiB: 20% to
encrypt two copies, 40% in `send`, which on loopback includes the receiver's TCP processing, and the rest
to receive, copy, checksum and submit. That caps one stream near 550 MiB/s, at which its two copies nearly
fill a 10 Gb link. It reaches 80% of a third of the disk only while the disk gives less than about 1.7 GiB/s.

## The runs at 175 MiB/s

The guesses were first writes into the holes of the other side, punches and table misses. All were wrong: a third
pass over one volume, which allocated, punched and read nothing, once ran at 210 MiB/s after two passes at 370 and 381.

The virtual disk itself has a slow state. Eight volumes were filled in steps of 128 MiB each, and after each step
three fio jobs wrote durably to plain files for 1 s. MiB/s at the device, in one run:

| Step | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| qvol's three copies, into holes | 1,106 | 1,189 | 1,094 | 1,094 | 1,142 | **361** | **233** | 612 |
| fio into holes | 917 | 1,056 | 922 | 930 | 1,047 | **218** | **347** | 921 |
| fio over data | 1,162 | 1,179 | 1,179 | 1,136 | 1,311 | **360** | **585** | 1,129 |

Here it began after 26 GiB, and in another fill after 2 GiB, where it lasted 35 s. 15 GiB of fio alone did not
cause it. That looks like the host's write-back, which the guest cannot see. The slow runs came right after a fill
of 24 GiB, so the comparison now runs this row last.

Otherwise, too, the disk is the bound. In a block trace it had a request 92% of the time under one stream, and all
the time under eight. A stream's first pass over a side goes into holes, where fio is 15 to 25% slower than over data.

On a second machine with 8 cores and such a disk, one stream over 1 GiB of old data:

| Variant | MiB/s | Nodes' CPU, s |
|---|---|---|
| Unchanged | 395, 400 | 5.6, 5.9 |
| glibc told to keep 64 MiB of free heap | 367, 409 | 4.9, 4.4 |
| That, with windows of 8 MiB and 8 batches in flight | 389, 387 | 4.5, 4.5 |
| That heap, with windows of 8 MiB and batches of 2 MiB | 420 | 4.2 |
| That heap, with 16 batches of 256 KiB | 298 | 5.4 |
| That heap, and no flush between the data and the frame (unsafe; a bound) | 387 | 4.6 |

So neither a larger window nor one flush instead of two would gain anything here. In a profile, 29% of the CPU
was glibc's `brk` and the page faults after it.

`qemu-img convert` into a volume has one write of 2 MiB in flight, so the disk idles while it reads and sends the
next. `nbdcopy` takes 3.1 s a GiB, which is what the disk needs for three copies.

## The space that a crash leaks

Large writes that reached their side before a crash, but whose batch did not, stay allocated. No fix was built.
Logging the range first costs a third durable step in each write. Finding the ranges later means comparing every
table with both files' extents, and punching on that evidence risks data to save about 5 MiB.
