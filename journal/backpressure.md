# When to skip a member

[Credit](flow-control.md) has since replaced these rules.

With 8 volumes of 1 MiB writes at depth 8, healthy members were skipped and resynced: 29 to 62 times
and a fifth of the data on a loaded machine. At saturation one member is always a little slower than
the quorum, so its window is full most of the time, and the first rule counted all that time against it.

## Rules tried

An idle 32-core EPYC VM, three nodes on its one disk, release build, `qvol bench --sequential`. Each
cell has two runs, alternating between the rules, on a new cluster each.

- **Saturated:** 8 volumes, 1 MiB at depth 8, for 3 s, no fault, data verified.
- **Frozen:** one volume, 64 KiB at depth 16. A member gets SIGSTOP for 1 s.
- **Slow:** the same load. A member is stopped for 40 ms of every 44.

| A member is skipped when | Saturated: skips | MiB resynced | MiB/s | Frozen: worst ms | Slow: MiB/s | Worst ms |
|---|---|---|---|---|---|---|
| Writes wait for its window for 25 ms, or a fifth of the time (first rule) | 16, 24 | 39, 40 | 378, 492 | 35, 31 | 342, 386 | 34, 27 |
| The same, with a window of 16 MiB instead of 8 | 9, 17 | 45, 56 | 445, 453 | 34, 33 | 362, 337 | 28, 27 |
| Its window is full at every tick for 60 ms | 25, 50 | 49, 59 | 391, 496 | 72, 56 | 273, 195 | 44, 62 |
| The same, and one write has been queued that long | 26, 38 | 38, 52 | 433, 389 | 75, 70 | 291, 225 | 71, 73 |
| Its window is full and it acknowledges nothing for 50 ms | 4, 7 | 42, 28 | 392, 403 | 51, 49 | 128, 204 | 80, 89 |
| **It keeps the quorum idle for 50 ms, or half of the time** | 4, 10 | 41, 49 | 417, 435 | 60, 50 | 357, 382 | 43, 36 |

## Choice

The last rule compares the member's rate with the quorum's without measuring either: time counts only
while writes are queued and no entry is uncommitted. It is the only one that both cut the skips to about
a third and kept the throughput with a slow member. It costs about 20 ms more when a member freezes with
its window full, which is still within 100 ms.

- Waiting for silence lets a member that acknowledges now and then set the volume's rate.
- A longer fixed limit was the wrong guess. At saturation a volume gets about 50 MiB/s, so its 4 MiB of
  writes wait 80 ms even when all members are healthy.
- A larger window doubles the memory that a frozen member pins, and 8 such volumes overflow a link's
  64 MiB queue.

## What it did not change

Throughput at saturation is the same within the noise. So are the bytes resynced during the run, which
the resync throttle probably bounds; the bytes that members missed were not counted. Healthy members are
still skipped one to three times a second in this workload.

## A window that opens before the skip

The rule above was replaced. A log of the skips under saturation showed members that had acknowledged
nothing of that volume for 20 to 100 ms, with entries in flight for 100 to 300 ms. The slowest member's
window is always full at saturation, so it had no slack, and any pause was enough. Punches caused many of
the pauses ([storage-large-writes.md](storage-large-writes.md)).

Saturated here is fio on 8 volumes of 128 or 256 MiB, 1 MiB at depth 8, for 3 s.
All rows but the first also have deferred punches and CUBIC.

| Rule | Skips in each run | MiB/s |
|---|---|---|
| Skip after 50 ms, or half of the time | 34, 73, 68 | 373, 375, 352 |
| Open the window to 16 MiB instead, and skip when that is full | 4 | 501 |
| To 24 MiB, and tolerate three quarters of the time | 0, 10, 0, 7 | 470, 442, 440, 424 |
| To 40 MiB | 9, 0, 0 | 456, 424, 428 |
| To 24 MiB, and stay open for a whole tick | 1, 8, 1 | 478, 524, 435 |
| **The same, and count the node's other volumes** | 0, 0, 0, 0 | 495, 516, 512, 467 |

The first and fifth rows alternated, as did the last three runs of the third with the fourth.

- More slack alone was the wrong guess. The members that were still skipped had often acknowledged an
  entry 2 to 20 ms earlier. The quorum commits an entry in about a millisecond, and a volume that shares
  the member with seven others gets its next acknowledgement 4 ms later. Seen from one volume, that member
  is eight times slower than the quorum, so the window opened again and again.
- So a tick does not count against a member if another controller of this node is busy with an entry that
  the member's acknowledgement has just admitted. A frozen member acknowledges nothing, so it is never
  excused. A controller sees only its own node's volumes: a host that others saturate still looks slow, and
  for this volume's guest it is.
- With 24 MiB the simulator's slow member set the rate for too long (459 ms for a fill whose limit is 418),
  because its first acknowledgement shrank the window again. Hence the whole tick.

The longest request with one member disturbed, in ms (one run of the old rule, two of the new):

| Fault | Before | After |
|---|---|---|
| Frozen, 64 KiB at depth 16 | 60 | 52, 54 |
| Stopped for 40 ms of every 44, the same load | 39 | 56, 41 |
| Frozen, 1 MiB at depth 8 | 95 | 69, 60 |

A frozen member now pins up to 24 MiB for each volume instead of 8, within its link's queue of 64 MiB.

## Its tests

`scenarios/backpressure.rs` fills a volume in virtual time with one member frozen, slow or slightly slower.

| Edit to the rule | The scenario that fails |
|---|---|
| A full window never causes a skip | Frozen, and slow |
| Time counts while the quorum is busy too | Slightly slower |
| An acknowledgement resets the time | Slow |
| The node's other volumes are not counted | Twelve volumes that saturate one member's link: 24 skips in 1 s, against none |

## The stall table, repeated

With a deferred third copy and the larger window, on an idle machine, the 20 cut-offs of a replica's host read 74, 117,
51, and otherwise 31 to 37 ms. The control without a fault had outliers of 51 and 57 ms in the same run. So the miss may be
one of those on top of a 34 ms stall, but it was not traced or rerun. Before these changes the worst was 54 ms, and
64 ms for a frozen member at 30,000 requests a second, which was not repeated.
