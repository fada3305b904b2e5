# Where the time goes at full size

## The questions

No version since 0.1.0 has run on separate machines, and one machine gives each of 600 nodes only 5% of a core.

1. On 30 machines: do a true power loss, faults at the peak rate, an image's spread, a burst of clones and a rolling upgrade work?
2. On 600: the storm takes 22 to 26 s on one machine, and name checks tripled the time of a mass open there. Is that the shortage of CPU,
   or work that grows with the number of hosts? Searches, handshakes and surveys do grow, so 30 machines cannot tell.
3. On 600, at 1.2 million writes a second: what do the typical and the slowest requests wait for?

## The set-up

At most 500 machines were available, so the largest run has **497 hosts, not 600**, and 7,455 volumes. Each host has its share of the target load.
The machines have three cores, a loop device as their disk, and a user-space tunnel as their network. `docs/scale.md` has the steps, and
`benchmarks/fleet/breakdown.py` prints the figures. The store is down throughout. No request failed, and none of 28 million compared blocks was wrong,
leaving aside the upgrade, in which 213 hosts lost their reports to a mistake in the script.

## The first table: 011c162

Columns are over the hosts. A host's cores give 3,000 ms a second.

| Job | Limit | Half of the hosts | 90% | The last | Over the limit |
|---|---|---|---|---|---|
| A write at 100 a second for each host: typical | 2.9 ms | 3.5 ms | 5.7 | 15 | 1.2x |
| The slowest 1% | | 12 ms | 28 | 95 | |
| **A write at the peak,** 992,000 a second: typical | 4.5 ms | 9.1 ms | 14 | 199 | 2.0x |
| The slowest 1% | | 29 ms | 62 | 8,200 | |
| A volume's longest stall at the peak, no fault | | 42 ms | 102 | 8,855 | |
| The same for volumes that lose a member | The row above | 52 ms | 237 | 5,083 | |
| Saturated: writes a second for each host | 9,600 | 7,100 | | 1,200 | 1.4x |
| **Power loss:** the disk is open | | 0.29 s | 0.52 | 1.7 | |
| The host's first volume is writable | | 1.36 s | 1.46 | 5.0 | |
| Its last volume is writable | 0.6 s | 1.90 s | 2.25 | 6.7 | 3.2x |
| 256 MiB of image reach three hosts | 3.5 s | | | 11.8 s | 3.4x |
| Then all hosts | 3.5 s | | | 41 s | 12x |
| One host makes 2,000 clones | | | | 1.7 s | |
| Every host makes one clone at once | 0.02 s | 7.0 s | 10.3 | 17.6, and 21 failed | 350x |
| A rolling upgrade | | | | **Failed:** 5 of 497 hosts restarted | |

**The limits.** A write needs one round trip and one durable write. The probe measured both at the same time on the same machines: 2.25 and 0.62 ms under the light load,
and 3.58 and 0.88 ms at the peak. The saturated limit is the measured rate with the idle time used up, at the same cost for each write. A restart needs
the disk opened, and an estimated 0.3 s of CPU for the handshakes with a host's peers. An image must cross one link, which carried 74 MiB/s in the saturated run, and a pipeline adds little to that.
A clone needs about four round trips and two durable writes.

| The median host, in ms for each second | Light | Peak | Saturated | Restart |
|---|---|---|---|---|
| The node computes (user time) | 89 | 239 | 337 | 328 |
| The node sends, receives and submits (kernel time) | 69 | 231 | 287 | 251 |
| The load generator | 10 | 87 | 55 | 0 |
| The tunnel, the loop device and the probes | 465 | 1,253 | 1,351 | 800 |
| Stolen by the machine's host | 95 | 173 | 244 | 123 |
| Idle | 2,261 | 990 | 707 | 1,429 |
| *The node's threads are runnable and have no core* | 27 | 799 | 914 | 338 |
| *The disk has a request, of 1,000* | 156 | 501 | 474 | 306 |
| *Sent, MiB* | 2.1 | 26 | 74 | 8.8 |

A write puts 13.1 KiB on the network, where its three copies take 12.

## Why the last ones were last

| Job | Cause |
|---|---|
| Writes at the peak | **Slower machines.** The three slowest hosts had 48 to 62% of their cores stolen, against a median of 6%, and their own probe's round trip was 38 to 58 ms. Their busiest volume fell behind its offered rate, and latency counts from when a request was due |
| The typical write at the peak | **Waiting for a core.** The node's threads are runnable for longer than they run. The tunnel and the loop device take 2.7 times the node's CPU |
| Faults | **A slow machine and a fault together.** The worst volumes lost one member, so that their quorum needed another on a starved machine. A write then took 0.3 s, and the 5 s are the backlog of the offered load |
| The restart's median | **Waiting for timers,** with half of the cores idle: one second for the leases of the previous run, and then 0.6 s for the name check |
| The restart's tail | **Waiting for a timer.** 124 volumes on 19 hosts had controllers after 1.1 s, and opened after 4.5 or 6.5 s |
| The image | **Waiting for round trips.** One chunk was in flight at a time |
| Clones by every host, and the upgrade | **Coordination.** Each command asked all hosts, so concurrent ones opened a full mesh. The surveys then timed out, and a silent host refused every restart. Guests waited for up to 25 s |
| `qvol status` under load | The same: it took 4 s, and so did the longest stall of the surveying host's guests |

Thirty machines with two cores showed none of the last three rows. There the upgrade passed, with 11 refusals and a longest stall of 599 ms, every host's clone took 0.3 to 1.5 s,
and all volumes were writable after 1.55 s.

## The second table: a04c0c15

The question: do the fixes for the restart, the image, the clones and the upgrade work at the size at which alone those failed?

These were **other, slower machines**: the probe's round trip at the peak was 5.6 ms instead of 3.6, and the tunnel cost more. Nothing in the write path was meant to change,
so the rows of writes compare the machines. A regression hidden by that cannot be excluded from this run. No request failed, and none of 35 million compared blocks was wrong.

| Job | Limit | Half of the hosts | 90% | The last | Over the limit | Before: half, last |
|---|---|---|---|---|---|---|
| A write at 100 a second for each host: typical | 3.1 ms | 4.0 ms | 6.4 | 49 | 1.3x | 3.5, 15 |
| The slowest 1% | | 14 ms | 34 | 401 | | 12, 95 |
| **A write at the peak,** 989,000 a second: typical | 6.7 ms | 16 ms | 23 | 476 | 2.4x | 9.1, 199 |
| The slowest 1% | | 53 ms | 209 | 12,362 | | 29, 8,200 |
| A volume's longest stall at the peak, no fault | | 81 ms | 226 | 12,594 | | 42, 8,855 |
| The same for volumes that lose a member | The row above | 61 ms | 285 | 4,835 | | 52, 5,083 |
| Saturated: writes a second for each host | 7,000 | 5,300 | | 780 | 1.3x | 7,100, 1,200 |
| **Power loss:** the disk is open | | 0.39 s | 0.62 | 3.1 | | 0.29, 1.7 |
| The host's first volume is writable | | 0.93 s | 1.08 | 2.5 | | 1.36, 5.0 |
| Its last volume is writable | 0.7 s | 1.35 s | 1.58 | 5.1 | 1.9x | 1.90, 6.7 |
| 256 MiB of image reach three hosts | 4.6 s | | | 4.1 s | 1x | 11.8 |
| Then all hosts | 4.6 s | | | 14.3 s | 3.1x | 41 |
| One host makes 2,000 clones | | | | 2.8 s | | 1.7 |
| Every host makes one clone at once, by the snapshot's id | 0.02 s | 0.18 s | 0.28 | 0.71 | 9x | 7.0, 17.6, by its name |
| And has compared all 256 MiB of it | | 1.15 s | 1.69 | 3.7 | | 8.1, 18 |
| A rolling upgrade | | | | **Failed:** 166 of 497 hosts restarted | | 5 of 497 |

The image's limit is again the rate of the saturated run, 56 MiB/s, which a link without other work beats.

| The median host, in ms for each second | Light | Peak | Saturated | Restart |
|---|---|---|---|---|
| The node computes (user time) | 92 | 263 | 331 | 381 |
| The node sends, receives and submits (kernel time) | 80 | 249 | 338 | 394 |
| The load generator | 11 | 92 | 53 | 0 |
| The tunnel, the loop device and the probes | 539 | 1,302 | 1,321 | 972 |
| Stolen by the machine's host | 97 | 199 | 286 | 90 |
| Idle | 2,164 | 881 | 647 | 1,110 |
| *The node's threads are runnable and have no core* | 36 | 881 | 899 | 518 |
| *The disk has a request, of 1,000* | 183 | 484 | 527 | 404 |
| *Sent, MiB* | 2.1 | 26 | 56 | 10 |

The restart's tail had been a bug, and no timer by design: a busy host counted each batch of its broadcasts as unanswered. Its last host is now a machine with 53% of its cores stolen,
which took 3.1 s to open its disk. The next two, at 3.8 and 3.7 s, were on ordinary machines, and are not explained.

### What stood in the way

| Job | Obstacle | Measurement |
|---|---|---|
| The typical write at the peak | The node has 27% of a machine's busy time. The rest is the tunnel and the loop device, which also keep its threads waiting for a core | The tables above. [What a write costs](write-cost.md) has the node's own part |
| The slowest writes | A guest on a starved machine has no other way to its replicas | The six slowest hosts had 34 to 53% of their cores stolen, and their probe's round trip was 44 to 121 ms |
| The rolling upgrade | `ok-to-stop` refuses a host while a path between the other members of one of its volumes counts as failing. On this network many do, and for long: one pair was reported for 40 s. Whether those reports were true is not known | Most of 4,414 refusals name such a path, and they began with the first rack. The script starts a rack every 4 s, whereas the runbook waits for the previous one. The guests of a restarted host waited for 276 ms in the median, and 4.9 s at most |
| `qvol status` under load | Pacing the survey halved the stall of the surveying host's guests, and made the command slower | 6.3 s, and a stall of 2.0 s |
| The image's spread | Not profiled | 3.5 times one copy |

## The third table: 48dbf126

The questions, which one machine cannot answer because it gives each node 5% of a core and no network:

1. After a power loss of about 500 machines, how long do hosts wait now that each checks its names in one round, and a rebooted voter waits for the others?
2. Do the prechecks end the false reports of failing paths on a network that is poor and on machines that are starved, and does a rolling restart then finish?
3. Do `status`, a batch of creates and a burst of clones meet their targets at that size?

One run of the plain release build, again on **other machines, and without 011c162 beside it**. The median machine lost 10% of its cores at the peak, and a tenth of them over 35%.
The runtime markers were deleted after the power loss, so the voters waited for each other as after a reboot. No request failed, none of 36 million compared blocks was wrong, and no node logged an error.
The step in which every host makes a clone was left out, and the rolling upgrade restarted the same version.

| Job | Limit | Half of the hosts | 90% | The last | Over the limit | Second table: half, last |
|---|---|---|---|---|---|---|
| A write at 100 a second for each host: typical | 2.9 ms | 3.9 ms | 7.3 | 24 | 1.3x | 4.0, 49 |
| The slowest 1% | | 16 ms | 33 | 235 | | 14, 401 |
| **A write at the peak,** 989,000 a second: typical | 5.9 ms | 13 ms | 26 | 274 | 2.2x | 16, 476 |
| The slowest 1% | | 65 ms | 306 | 11,731 | | 53, 12,362 |
| A volume's longest stall at the peak, no fault | | 67 ms | 237 | 11,870 | | 81, 12,594 |
| The same for all other hosts' volumes, beside the faults | The row above | 69 ms | 278 | 10,784 | | |
| Saturated: writes a second for each host | 8,000 | 6,000 | | 1,000 | 1.3x | 5,300, 780 |
| **Power loss:** the disk is open | | 0.31 s | 0.69 | 2.3 | | 0.39, 3.1 |
| The host's first volume is writable | | 1.01 s | 1.14 | 2.0 | | 0.93, 2.5 |
| Its last volume is writable | 0.6 s | 1.89 s | 2.79 | 4.2 | 3.2x | 1.35, 5.1 |
| Creating 7,455 volumes | | | | 10.0 s | | 17 |
| 256 MiB of image reach three hosts, then all | 4.1 s | | | 3.2 s, 18.5 s | 4.5x | 4.1, 14.3 |
| One host makes 2,000 clones | | | | 2.3 s | | 2.8 |
| `status`: idle, and at the peak with a rack down | | | | 0.8 s, 4.2 s | | 0.7, 6.3 |
| A rolling restart | | | | 486 of 497 hosts in 88 s | | 166 of 497 |

| The median host, in ms for each second | Light | Peak | Saturated | Restart |
|---|---|---|---|---|
| The node computes (user time) | 91 | 265 | 348 | 301 |
| The node sends, receives and submits (kernel time) | 74 | 237 | 312 | 265 |
| The load generator | 11 | 88 | 58 | 4 |
| The tunnel, the loop device and the probes | 472 | 1,135 | 1,285 | 799 |
| Stolen by the machine's host | 174 | 302 | 286 | 235 |
| Idle | 2,164 | 922 | 678 | 1,312 |
| *The node's threads are runnable and have no core* | 30 | 791 | 872 | 368 |
| *The disk has a request, of 1,000* | 177 | 517 | 526 | 396 |
| *Sent, MiB* | 1.6 | 24 | 63 | 10 |

**The answers.**

1. The last host was writable sooner than before, **and the median host later.** This is the first run in which a voter waits for the other two, so a machine that opens its disk after 2.3 s can delay the guests of healthy ones.
   The slowest host had only 4% of its cores stolen and was 43% idle, which fits that. It was not traced. No volume was writable before 0.96 s, although half of the disks were open after 0.31 s; the name check alone takes 0.6 s.
2. Mostly. The run had 207 changes to a relay, where an independent run of 011c162 had 14,978, and no replacement. A status still named about ten failing paths. Of 963 reloads, 477 were refused and repeated, 155 of them for a failing path.
3. The burst of clones does: the busiest host got 23 of 6,000 replicas, and the even share is 12. The creates and a loaded `status` do not. That `status` called the dead rack "without answer", and no running host down.

### What stands in the way

| Job | Obstacle | Measurement |
|---|---|---|
| The slowest writes | The guest's own machine is starved, and its busiest volume falls behind the offered rate | The six slowest hosts had 31 to 64% of their cores stolen, and their probe's round trip was 8 to 89 ms |
| The power loss | Waiting: 44% of the median machine is idle | The floor of 0.96 s, above |
| `status` under load | Not profiled at this size. It dials about 300 hosts that are no peers | 4.2 s. The host's guests waited up to 1.6 s meanwhile, and up to 0.6 s in the control |
| Creates | Not profiled at this size | 10 s, where the model with slow hosts gave 5.5 s |
| The image's spread | Not profiled | 5.8 times one copy |
