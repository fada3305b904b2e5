# A slow member is treated as a dead one

A member that acknowledged steadily counted as saturated, and set the volume's rate. With its link at 100 Mbit/s, a guest with 1 MiB writes at depth 16
waited over a second while status said healthy. A cut link costs milliseconds.

## The rule

[Flow control](../docs/flow-control.md#a-member-that-is-the-bottleneck) states it. It measures the effect and not the cause: the time for which writes wait
while the quorum has nothing to do. So it covers a link, a disk and a CPU alike, and does not apply while the quorum needs the member or is as slow.
The first verdict only opens the buffer, so a short slowdown costs no resync.

| Option | Verdict |
|---|---|
| Compare the members' latencies | Not built. The slowest of three saturated members has all of the queue |
| Compare each peer's busy time for a byte, over all volumes | Not built. Small writes of other volumes keep a healthy peer busy all the time |
| Tolerate idle time of half the quorum's busy time | A link at an eighth of the rate cost 108 ms, and a disk 2.5 times slower than a slow quorum was skipped |
| Scale that by the quorum's latency | Meets both. One skip in 5 s with 45 volumes on saturated disks, and 3 with 12 volumes on one link |
| Also add 10 ms of tolerance for each volume with a backlog | No such skip. Four writers beside a link at a twentieth waited 1 s |
| **Also scale the other volumes' turns by the quorum's latency** | The same, and 493 ms |

The volumes with a backlog were counted at each tick, so for the first 50 ms of a burst each volume seemed to be alone. They now count at once.

## Measurements

Three nodes on a 32-core VM with a load average of 40 to 70, development build, data on tmpfs, one run of 9 s each, with every block verified afterwards.
`qvol bench --block-size 1MiB --depth 16 --sequential`, and the fault begins after 1.5 s. The load differed between the runs, so compare only orders of magnitude.

| One member | Longest write before, ms | After | Status before | After |
|---|---|---|---|---|
| Is healthy | 70 | 81 | Healthy | Healthy |
| Receives 1 Gbit/s | 152 | 61 | Healthy, member slow | Rebuilding, member slow |
| Receives 100 Mbit/s | 1,386 | 49 | Healthy | Rebuilding, member slow |
| Is stopped for 9 ms of every 10 | 379 | 49 | Rebuilding, member slow | The same |

A slow disk was measured only in the simulator.

A review ran the same writer on four nodes with the store stalled, data on a disk, and a load average of 90 to 230. Each row is one run, and every block was verified.

| Fault | Result |
|---|---|
| None, 25 s, `replace_delay` of 8 s | No replacement. One writer had 2 skips in one run and none in another, and four writers had none. The counter does not say which rule skipped |
| A member is down for 2 s, and resyncs under the load | Complete 4 s after its start, with no later skip |
| A member receives 100 Mbit/s and is skipped, then the other remote member is killed | No error. The longest write took 3.1 s, on the slow link |
| The same, but the controller's host is killed | The other two served every logged write, and took a new one within 0.9 s |

## What is left

- Several bulk writers of one node miss the target of 100 ms. Four wait 109 ms without a fault, and up to 0.3 s beside a slow link.
- The rules for a silent member and a slow device stay, and removing them was not tried. A frozen member must cost at most 25 ms, and this rule waits 15 ms twice.
  A slow device is also skipped under writes that never fill a buffer, which leaves it to the volumes that need it.
- A member that stays slow is resumed every 0.5 s, and each attempt holds the guest again.
- On that overloaded machine, status called both remote members slow although neither was skipped. The older rule compares their latency with the local member's.

## The end of an absence

An absence ended after 10 s of answers, so a host that failed again during each resync was never replaced. It now ends when the member is complete.
Counting the resync itself as absence would replace a host that returns just before `replace_delay`, and every host whose resync is long after a mass outage.
So a resync only keeps the absence open, and the next failure or skip adds the time in between.
One skip late in a resync that has outlasted `replace_delay` therefore starts a replacement. That costs a rebuild and no copy: the voter stays until the learner is complete.

## Sensitivity to timing

9c7a67d5 only let a create return earlier, which shifts the start of each scenario. Three then failed. `QVOL_SIM_VARIANT` now gives every scenario other seeds and
another start time, and showed three faults in the rules:

| Scenario | Variants that failed | Cause | Fix |
|---|---|---|---|
| `large_writes_that_wait_for_a_slow_disk_cause_no_takeover` | 1 of 8 | An entry stopped counting as progress once any sync of its disk took 0.5 s, and while it waited for its own sync. Useless failovers followed, and then the handovers back | Both count while the disk completes syncs at its recent rate. Counting until it is hung delayed the takeover from a stopped disk by 4 s |
| `overload_alone_causes_no_takeover_skip_or_resync` | 5 of 8 | A gateway expected the turns of its own 15 volumes at the member, and there were 45 | The credit says how many replicas have a backlog at the disk |
| `a_slow_link_costs_four_writers_at_most_400_ms` | All exceeded 400 ms, and 6 of 8 exceeded 600 ms | The first volume that was skipped ran at full speed. Its load on the quorum then explained the holds of the other three | A finding is about the member, and applies to all volumes of the gateway |

The last fix took four attempts. These are the longest waits beside a link that is 8 and 20 times slower, in ms:

| Another volume adopts a finding | Variants | 8 | 20 |
|---|---|---|---|
| Never | 8 | 369 to 449 | 269 to 784 |
| If its write was waiting then | 8 | 280 to 379 | 265 to 561 |
| At its next hold within 0.5 s | 32 | 259 to 401 | 265 to 676 |
| Within 1 s, and all resume together | 48 | 259 to 453 | 265 to 290 |
| **At once, if it has more than the usual backlog** | 48 | 255 to 264 | 265 to 282 |

Any volume that stays out of step recreates the fault.

`a_slow_link_does_not_multiply_the_data_of_reads` failed in 1 of 12 variants, and in 10 once reads completed at once. A confirmation and the frontend's probe both waited
behind the reads' data, which caused an early failover. The controller now sends a status when a late read waits for its round, and 24 variants pass.

`resync_admission_protects_bystanders` is still sensitive: seeds 1 to 4 gave 2.94, 3.14, 3.10 and 3.06 against its limit of 3.

## The thresholds of 0.3.0

A member *holds* a volume while writes wait for its buffer, and a quorum of the others has credit and has committed every entry. The cause may be its
link, disk or CPU. It is the bottleneck once a write has waited 15 ms in the controller, and the holds exceed what the quorum's own work explains by 10 ms.

| The quorum | Each millisecond of its work explains holds of |
|---|---|
| Serves one volume with a backlog | Its write latency divided by 6 ms, and 4 ms at most. So beside a loaded quorum, a member may be up to five times slower |
| Serves more such volumes, which take turns at the member. Those of other nodes count if they queue at its disk | 1 to 4 ms more for each, depending on that latency. Each also adds 10 ms of tolerance |

In the simulator, one guest with 1 MiB writes at depth 16 waits at most 100 ms for a link, disk or CPU that is 2 to 10,000 times slower, against 28 ms without a fault.
Four such guests on one node wait up to 0.3 s for a slow link, against 0.11 s. `cargo test -p qvol-sim --test scenarios bottlenecks -- --nocapture` prints each figure.

The simulator does not show [what real nodes take](../docs/stalls.md#slow-replicas), so that miss has no expected failure. The writer's own slow disk costs 70 ms at most there, and a link, disk or CPU that slows down in 14 steps 94 ms.

## A lagging member and a second failure

On 497 machines, the hottest volumes whose quorum came to need a starved host fell seconds behind. Most of that was the benchmark, which counts from when a write was due: such a volume ran at
about 200 of its 860 writes a second. But the simulator showed a real wait too. A member that takes a little less than a paced guest writes holds no write, so no rule skipped it, and its credit
let it lag by seconds. When another member died, the next commit waited for that backlog.

Such a member is now skipped at a lag of 0.5 s. The wait after the death is 0.39 s beside a slow link and 0.28 s beside a slow CPU. Without the rule, a variant of the scenario that also had a bulk backlog gave 3.6 and 1.25 s.
A first version compared the lag only with the quorum's latency, and skipped members in four scenarios of plain saturation. So it also requires a prompt quorum and a nearly empty buffer.

## A member that pauses repeatedly

In the fleet, the slowest 1% of writes were far above the median. A single starved member does not explain that. In the simulator, one member paused for 150 ms of every 200, 20 of every 40, and 300 of every 1,800.
The guest was on a member or on a fourth host, with 160 or 3,000 requests a second. Its p99 changed by under 0.04 ms, and its longest wait was 2.8 ms against 1.1, which fits one hedge.

Real processes agreed at 800 writes a second for each volume, with the member's incoming packets stopped too: a p99 of 8 to 12 ms against 9 to 11 without the fault.
At 3,000 a second the machine was too busy to tell, as the controls ranged from 15 to 133 ms. So nothing was changed. A guest's own starved machine, or two starved members, leave no work to skip.
