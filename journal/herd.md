# Resync beside guests on slow links

`docs/scale.md` has the current figures.

## Problem

Other volumes must keep a p99 of at most twice the quiet value during a herd, and no stall over 100 ms. On
500 Mbit/s links the p99 was 7 times the quiet value, with stalls of 208 to 660 ms.

Those stalls were the shared machine's. On an idle 8-core VM the same build stalled for 21 to 27 ms. Its p99
was worse than it had seemed: 11 to 16 ms against a quiet 0.6 to 1.0 ms.

- A chunk of 256 KiB holds such a link for 4 ms, and four started together whenever the budget allowed one.
  The rate was an average over 20 ms, and the quiet p99 is 1 ms.
- The throttle compared a mean over 100 ms, in which three disk latencies diluted each commit latency.

The transport needed no change: resync has its own connection, and the queue that matters is the link's.
`SO_MAX_PACING_RATE` was not tried. It paces each socket and not their sum, and the simulator cannot run it.

## Design

Each end reserves a chunk's bytes from a token bucket before the chunk starts, and the event loop wakes up for the
next one. The size follows the rate, so one rule fits every link. A write above a threshold cuts the rate at once, and
writes below it raise the rate, which controls a quantile directly.

## What was tried

Simulated figures are one run each, on 24 hosts: the p99 over the quiet p99 at 2,000 and at 500 Mbit/s. Real ones are
`herd.py` on the idle VM: the p99 of the median 1 s window, in ms, with the quiet value in parentheses.

| Step | Simulated | Real |
|---|---|---|
| Before | 3.0, 7.7 | 15.8 (1.0), 13.7 (0.8), 11.1 (0.6) |
| Pacing. The quiet p99 moves up by a step or down by 1/99 of one. Slow growth after the first cut | 1.9, 1.9 | 4.7 (1.4), beside a build |
| The quiet p99 is the median of 5 windows of 200 writes. Full growth after 300 timely writes | 2.9, 2.3 | 1.4 (1.2), 1.5 (1.3) |
| Growth accelerates with the timely writes. 8 settings of growth, threshold, chunk time and burst | 2.4 to 2.9, 2.0 to 2.4 | |
| A cut starts from the measured rate. One threshold for commits and syncs. 8 more settings | 2.5 to 2.9, 1.9 to 2.2 | |
| The quiet p99 is the lower tercile of 10 windows of 100 writes | 1.9, 1.9 | |
| The highest window applies after 10 s near the minimum rate | 1.8, 1.9 | 2.2 (1.4), 1.2 (1.2), 1.2 (1.0) |

- The first estimate forgot the large writes that make the replicas stale too slowly. Its slow growth also made a
  herd on 10 Gb links take 14 s instead of 5 s.
- The wrong guess behind both sweeps was that the controller overshot. No setting mattered, because the *quiet*
  estimate was 1.0 to 1.3 ms where the true value was 0.49 ms: a host's only complete window held its first
  connections. Printing the throttle's state showed that in one run.
- A low estimate has the opposite risk. With a Pareto tail that copying does not cause, a unit test stayed at
  20 MiB/s, so a rebuild would take hours. The last row fixes that.
- The median of 1 s windows hides the worst one, which had a p99 of 6 to 9 ms in every run. `herd.py` now
  measures one p99 over the whole resync, through `bench --stop-file`: 1.8 (1.5), 1.6 (1.1) and 1.5 (1.4) ms, against
  44 to 54 ms without admission.

With the third copy deferred, the same VM gave 2.1 (1.7), 1.5 (1.3) and 1.4 (1.4) ms. The last build ran on another VM,
whose quiet p99 was twice as high and varied twofold between rounds: 7.9 (3.8), 3.8 (3.5) and 4.7 (2.4) ms. The first
of those misses the target. Whether the VM or the build made the difference was not established.

## Costs

A host with few writes recovers slowly from a cut. At the simulator's sampled 40 writes a second, the herd on 600
hosts takes 15 s instead of 7.5 s, and the rebuild of a host 15 minutes instead of 14. On the real links a resync takes
two to three times as long as without admission. Before, it was 1.8 to 2.7 times.

The next measurement, after the third copy was deferred and other commits, gave 17 s and 25 minutes. The target is 30.
The likely cause is that a commit now waits for two given replicas, so more writes are slow. [stalls.md](stalls.md) confirms a part of it.

## The control

The limit of 4 times the quiet p99 without admission was restored, and met with 4.5. That was partly by construction:
without a rate limit a chunk grows to 1 MiB, the size at which that limit was first set. Deferring the third copy then
raised the simulated quiet p99 from 0.47 to 0.59 ms, and the test failed with 3.7 although the control's own p99 had
risen (2.13 to 2.21 ms). On 10 Gb links that ratio measures the quiet write path more than admission.

The test now requires three times the p99 with admission on 10 Gb links, where it was twice, and gets 3.3. The limit of
4 applies on 2 Gb links, and gets 8.9. The command itself runs at any size, and requires 2.
