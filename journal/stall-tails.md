# The slowest requests

## Problem

Two rows of the stalls bench missed 100 ms: a replica cut off (106 ms) and a replica killed (113 ms). The medians were
10 to 15 ms, and the control without a fault had 65 ms.

## Tracing

A temporary build of `e31d271` logged each slow request, commit, confirmation round, disk request and loop iteration, and
each sweep, link change and fault. A separate process timed a durable 4 KiB write, a direct read and a sleep on each core,
every 5 ms, and another sampled the device's counters. The machines are EPYC VMs of 32 and of 8 cores. Each has one ext4
disk, without a journal and mounted with `discard`.

The first run on 32 cores reproduced the misses, at 116 and 113 ms. The bench runs three rows at a time, and **all 18
episodes with a wait over 30 ms came while another row's cluster was being created or deleted.** Outside those seconds
the longest wait was 25 ms.

| The other row | Device | Probe's write | WAL write | Commit | Request |
|---|---|---|---|---|---|
| Four nodes format their WALs | 16 MiB of writes queued | 31 ms | 41 ms | 72 ms | 117 ms |
| Its directory is deleted | One discard of 64 MiB for each WAL | 53 ms | 63 ms | 78 ms | 91 ms |

The columns show how a slow disk adds up. A commit waits for the running WAL write and then for its own. The slowest
requests were writes to the hottest blocks, which also wait for the previous write to that block.

The wrong guesses were all about the fault itself: the deferred third copy, skipping and resuming the member, the start of its
resync, and the killed process's exit. None explains an episode over 30 ms. The scheduler's probe was late once, by 5 ms.
A restart shows, at 17 to 23 ms, while the node reads its WAL from the shared disk in requests of 4 MiB. That stays,
because a restart should be fast and a real host's peers have their own disks.

## Formatting the WAL

A plain program wrote files beside the probe. Three runs each, on 8 cores:

| Size of a write | Four files of 64 MiB: the probe's longest write | Time for one file of 256 MiB |
|---|---|---|
| 4 MiB, as before for such a WAL | 24 to 33 ms | 0.19 to 0.29 s |
| 1 MiB | 8 to 11 ms | 0.24 to 0.38 s |
| **256 KiB** | 3 to 5 ms | 0.33 to 0.35 s |
| 128 KiB | 3 to 4 ms | 0.46 to 0.52 s |

With 2,000 requests a second on one cluster while `qvol dev up` starts four nodes of another, alternating:

| | Old | New |
|---|---|---|
| Longest wait | 50, 69, 38 ms | 15, 17, 10 ms |
| `qvol dev up` | 0.32, 0.35, 0.55 s | 0.47, 0.42, 0.64 s |

One run of the bench on 32 cores then met every row: 83 ms killed, 66 ms cut off, and 71 ms for the control. Of its nine episodes over 30 ms,
eight were deletions, and one of 40 ms was another row's prefill.

The bench's own deletions stay, so that its figures remain comparable. With `--parallel 1` no row has a neighbour: one run on 8 cores gave 28 ms
killed, 17 ms cut off and 14 ms for the control. During that 28 ms the probe's write took 27 ms.

## Deleting a volume

If `rm` stalls the device, so does qvol's unlink of a replica, and all three hosts of a volume do that at the same time. No
benchmark had covered it. It was far worse than either miss.

A plain program freed 1 GiB beside the probe, once for each variant. The journaled ext4 is on a loop device, with `discard`.

| Variant | Longest write, no journal | Journaled | Time, no journal |
|---|---|---|---|
| Unlink | 78 ms | 75 ms | 0.2 s |
| Punch 8 MiB at a time | 7 ms | 101 ms | 0.2 s |
| Punch 1 MiB, and pause as long as that took | 4 ms | 65 ms | 1.2 s |
| Punch 1 MiB and sync | 2 ms | 131 ms | 0.8 s |
| Punch 4 MiB, sync and pause | 3 ms | 7 ms | 0.9 s |
| Punch 1 MiB, sync and pause | 4 ms | 11 ms | 2.2 s |

Small steps alone looked sufficient, and are not: a journal collects their discards until its next commit. So a removal
now punches 4 MiB, syncs, and pauses. The pause is three times the step, a margin that was not measured against 1.

`qvol volume delete` of 2 GiB, beside 2,000 requests a second on another volume, with three nodes on one disk, alternating.
Latency counts from when a request was due, so it includes the backlog behind the device's pauses.

| | Old | New |
|---|---|---|
| Longest wait, no journal | 628, 805, 986 ms | 22, 18, 14 ms |
| Longest wait, journaled | 1,540, 1,461, 1,313 ms | 26, 30, 26 ms |
| Until the files are gone, no journal | 1.5, 1.0, 1.1 s | 8.4, 7.1, 6.3 s |
| The same, journaled | 0.1 s or less | 12.1, 12.4, 6.0 s |

Space returns later: at 170 to 340 MiB/s for each node here, a full replica of 200 GB would take 10 to 20 minutes. A full
disk used to allocate its ballast only when no removal at all was running, and would have refused writes for that long.
It now waits only for the removal of the old ballast.

The loop runs in a worker thread, below the engine. The engine's paced punches know the load, but not which ranges of an
orphaned file hold data. Not measured: XFS, and a mount without `discard`.

## Slow runs at depth 1

Some runs took about 700 µs a write, and others 450. The traced build counted each node's work in windows of 250 ms.

| Mean of the windows | Windows | A write, µs | Peer's WAL write, µs | Controller's loop, µs a write | Waits that poll |
|---|---|---|---|---|---|
| 32 cores, no sweep, under 500 µs | 121 | 425 | 274 | 107 | 99% |
| 32 cores, a sweep, over 700 µs | 13 | 893 | 461 | 302 | 15% |
| 8 cores, no sweep, 450 to 500 µs | 12 | 476 | 307 | 112 | 98% |
| 8 cores, no sweep, 850 to 1,200 µs | 30 | 979 | 463 | 233 | 8% |

There are three causes.

1. **A sweep.** At this rate one starts about every 6 s, so a run of 3 s has one or none. On the 32-core VM, runs took 391 to 453 µs without and
   412 to 555 µs with one. The comparison's row follows the uniform writes, and starts during their sweeps. Not changed.
2. **The machine.** With polling forced on, one build on the 8-core VM drifted from 326 to 767 µs within three minutes, and later reached 1,721.
   A plain durable write stayed at 143 to 235 µs for 20 s right after such runs, and the loops' time in the run queue was 1 or 2 µs. So the wake-ups
   of idle virtual cores are the suspect, which was not proven.
3. **Polling turned itself off.** It needed 32 writes in a row under 1 ms, and each slower one halved the count. Without polling the slow
   machine took about 1 ms, so it never started again. Page faults, hedges and the check for idle cores were wrong guesses: they did not
   differ between the windows.

Runs of 1.5 s on 8 cores, alternating, 20 of each in each series. Median and range in µs:

| Rule | First series | Second series |
|---|---|---|
| Old | 1,022 (599 to 1,817) | 1,240 (938 to 1,756) |
| A write of 1 to 3 ms subtracts 1 from the count | 689 (499 to 2,976) | |
| **64 in a row under 3 ms, and one under 1 ms in the last 100 ms** | | 994 (637 to 1,725) |
| Always poll, as a bound | 592 (463 to 1,096) | 846 (589 to 1,721) |

The first new rule still failed once most writes were over 1 ms. The second was faster than the old one in 17 of 20 pairs. Only its build
lacked the counters. On 32 cores, six untraced pairs gave 449 µs (412 to 589) against 492 (433 to 735) for `6a501ce`.

The cost: a guest that paces single writes 1 to 3 ms apart, with jitter, now also has an idle core poll. Poisson writes still do not.

## Not built

- Merging queued writes that overlap only in part would shorten the chains on hot blocks. It could save at most the step from 72 to 117 ms
  above, and only for a client that overlaps its own writes in flight.
- A second WAL write beside a slow one would wait for the same device. The probe bounds the gain at 78 against 53 ms.

The published run, of `14ad76f`, met the target narrowly: 99 ms for a replica that is cut off, 98 for a killed one, and 74 for the control.
