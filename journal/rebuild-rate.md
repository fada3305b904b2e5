# The rate of a rebuild

[Flow control](../docs/flow-control.md#the-shards-queues) has the rules, and [herd.md](herd.md) the throttle's origin.

## Problem

A replica was copied at 260 MiB/s between idle hosts, and at 95 MiB/s beside a host's peak of 6,000 writes a second. So a lost host
took 33 minutes, against a target of 15. A resync had one chunk in flight, and any write above 1.4 times the quiet p99 cut the rate.

## Several chunks

Only the source knows where a chunk ends, because it ends at a byte limit. Two designs were rejected without a measurement:

- Requests that continue the previous one. The source's reads stay serial.
- Four cursors, each over a quarter of the volume. The durable cursor no longer is one number, and the target's allocation interleaves distant ranges.

The target instead splits off a range of the length that recent chunks covered, and requests what a chunk leaves again. The cursor is the lowest
unfinished block. A chunk that fails or takes 50 ms returns the resync to one open-ended request, which also crosses a hole in one round trip.
The cursor is saved every 20 ms, and not for each chunk.

| Simulated herd, 24 hosts, seeds 0, 2 and 3: p99 over the quiet p99 | 10 Gbit/s | 2 Gbit/s | 500 Mbit/s |
|---|---|---|---|
| One chunk for each resync | 1.22, 1.18, 1.20 | 1.69, 1.78, 1.72 | 1.81, 1.70, 1.69 |
| Four for each resync, of half the size | 1.14, 1.15, 1.11 | **2.04**, 1.70, 1.66 | 1.91, 1.96, 1.88 |
| Four for the disk, and at least one for each resync | 1.17, 1.20, 1.19 | 1.69, 1.60, 1.69 | 1.80, 1.79, 1.72 |
| That, of half the size (for stale voters beside guests) | 1.15, 1.15, 1.08 | 1.70, 1.63, 1.63 | 1.86, 1.89, 1.72 |

The second row misses the limit of 2. Until its first cut, the rate is above a slow link's, and the link's queue then holds all that is in flight.

`resync_admission_protects_bystanders` requires 3 times the p99 without admission, and got 2.94 to 3.14. The smaller chunks alone give 3.2 to 3.4.
It now gets 5.8 to 7.2 on seeds 1 to 4, mostly because the control, which has no limits, also keeps more chunks in flight.

## A margin for stale voters

Later changes moved the last row to 2.04 on seed 0. A chunk that starts late grew to 64 KiB, and four of those hold a link of 2 Gbit/s for 1 ms.

| Simulated herd: p99 over the quiet p99 | 2 Gbit/s, seeds 0 to 2 | 500 Mbit/s, seeds 0 and 1 |
|---|---|---|
| Before | **2.04**, 1.73, 1.77 | 1.78, 1.87 |
| One chunk in flight | 1.90, 1.71, 1.66 | |
| A write is slow above 1.25 times the quiet p99, and not 1.375 times | 1.77, 1.73, 1.62 | |
| A late chunk has at most 32 KiB | 1.84, 1.67, 1.68 | 1.81, 1.88 |
| That, and half the size for all chunks | 1.65, 1.52, 1.54 | 1.87, 1.86 |
| 1.25 times, and 32 KiB (chosen) | 1.68, 1.65, 1.56 | 1.67, 1.74 |

The chosen row gets 1.44 to 1.76 on seeds 3 to 7, and at 500 Mbit/s 1.88 and 1.90 on seeds 2 and 3. The herd ends after 11 to 13 s at 2 Gbit/s, against 12 to 14 s before.
Learners are not affected. The catch-up rate of real nodes has not been measured again.

## The threshold

One threshold cannot serve both cases. A herd must not double the p99, and the isolation target allows twice the p99 plus 2 ms. So the controller states
the kind of each resync, and only learners use the isolation target.

An unconditional floor of 128 MiB/s would exceed a link of 1 Gbit/s, and stall its guests. So the floor, a quarter of `resync_max_rate`, only raises the threshold to 20 ms.

| Simulated `lost-host`, 24 hosts, 500 writes a second each | Redundant after | Write p99 (quiet) |
|---|---|---|
| 10 Gbit/s, before; after | 18; 14.5 s | 0.8; 1.2 ms (0.6) |
| 1 Gbit/s, before; after | 97; 47 s | 1.0; **3.7** ms (0.75) |

On the slow link the floor misses the isolation target of 3.5 ms, and halves the time with two copies.

## Real nodes

`benchmarks/rebuild` with 704 MiB on tmpfs. Four nodes and fio shared four cores of a VM with a load of 75 to 155, so the quiet p99 was 2 to 15 ms.
The figures are MiB/s in the second half of each move. The first idle move includes some of the throttle's rise.

| | Idle, four moves in a row | 6,000 writes a second on each host |
|---|---|---|
| Before | 259, 334, 403, 380 | 20, 63, 171, 75 |
| Four chunks in flight, and the isolation target | 364, 457, 452, 437 | 430, 188, 250, 175, 211, 52, 142 |
| Also chunks of 1 ms of the rate for a learner, and not 0.25 ms | 394, 456, 516, 480 | 264, 254, 148 |

Chunks in flight explain the idle gain, since no write is there to cut the rate. The two changes were not separated under load. In the last three runs the p99 was
7.8, 7.1 and 13.3 ms, against targets of 12.7, 12.7 and 10.2. The loaded runs counted a last sample that may have come after the copy's end, which lowers their rates.
An idle machine with a real disk has not been measured.

## A lost host takes 28 minutes, not 15

`qvol-sim fleet lost-host --host-count 48 --rack-count 12`, extrapolated from 4 GB to 200 GB a volume, one run each:

| | Minutes | Target hosts for 43 replicas |
|---|---|---|
| 2,000 writes a second on each host | 28.4 | 24 |
| 40 writes a second | 27.6 | 25 |
| That, if a replacement first asks four hosts for a disk without learners, and four for a disk with one (not merged) | 17.5; 24.6 with seed 1 | 37 |

So the load is not the limit, and neither are the links. A disk copies 200 GB in 6.4 minutes at `resync_max_rate`, and the controllers choose independently, so some disk gets about four
replicas. The target needs at most two on every source and target. A fleet of 600 hosts has fewer collisions, and has not been run again.

The expected failure `no_target_needs_over_15_minutes_for_a_lost_host` copies 100 MB of each volume, and counts the replicas of the busiest target: four, which need 25 minutes. The whole run would take minutes of CPU.

`benchmarks/rebuild` on tmpfs and ten reserved cores gave 142 to 333 MiB/s idle, and 24 to 31 beside 6,000 writes a second. The rest of the virtual machine was overloaded,
and the guests' p99 was 17 to 26 ms before the move, so these figures say nothing about the rate.

## Order

A move off a full disk has two complete copies, as a rebuild has, and the copy that was further along went first. In `full_resyncs.rebuild_from_shared_sources.moving_neighbours`
that cost the rebuild 23 s. The kind now breaks that tie.
