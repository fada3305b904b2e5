# Less work in a restart of the whole fleet

## Problem

600 nodes that start at one instant on 32 cores need over 20 s until every volume is writable, against a target of 10 s. [The profile](one-machine-fleet.md#all-nodes-at-one-instant) shows
searches, repeated failovers and handovers. Since then, each plain name also needs a [check](name-owners.md#every-plain-name-is-checked), which is a broadcast.

## Experiment

One build had all of these. All but the first applied to a host that is overloaded in its first 30 s. Their separate gains were not measured.

| Change | Kept |
|---|---|
| Broadcasts are postcard instead of CBOR with field names | Yes |
| A search for a volume starts 6 s later | Yes |
| A name check starts while the volume elects its controller | Yes |
| A route's nodes are asked every 800 ms instead of 250 ms | No |
| Candidates start 1.5 s apart instead of 150 ms, and a promise gets 2 s more | No |
| No handover after a failover for 30 s instead of 10 s | No |

`storm.py --at-once`, three alternating runs on an idle VM with 32 cores, ended after the first verification. The counts include the 9,000 handovers of the first load.

| | 5105b39 | All six, and the name checks |
|---|---|---|
| Time to writable: maximum | 23.4, 22.4, 23.7 s | 26.3, 20.2, 19.2 s |
| p99 | 21.1, 18.7, 17.9 s | 19.0, 17.2, 15.3 s |
| Median | 14.1, 12.3, 11.8 s | 13.8, 12.3, 11.9 s |
| Longest stall after the first write | 0.9, 0.6, 0.5 s | 10.2, 4.1, 6.4 s |
| Healthy after | 28.4, 27.5, 26.0 s | 38.5, 30.3, 30.3 s |
| Failovers | 12,826, 12,370, 12,148 | 11,713, 11,876, 11,686 |
| Handovers | 22,081, 21,370, 20,803 | 19,864, 20,068, 19,739 |

With 50 nodes on three cores of a busy machine, the 750 volumes had 770 to 799 failovers instead of 948 to 1,076. The maximum was 5.8, 5.2 and 4.3 s against 4.3, 4.4 and 5.9 s.

## What failed

- **The median did not move**, and the stalls grew. The likely cause is that all handovers then came together, and that a failed one waited for the longer candidacy. That was not traced, and the three changes were dropped.
  The median node uses 1.2 s of CPU until all is healthy, and 10 s leave it 0.53 s, so timing alone cannot reach the target. The 50-node profile is flat: no function has over 3%.
- **The name checks broke the script.** An overloaded host held each broadcast for 0.9 s, so a plain handshake took 4 s, and the 3 s of load before the kill completed no request in any run.
  That left nothing to verify, so these runs did not verify the data. Outside a restart, checks are now forwarded after 0.1 s whatever the load.

## The kept combination

A broadcast now says whether a handshake waits only for it, so a relay's own age no longer slows a check. An early check starts from the cached listing, and is renewed until its volume serves.
`storm.py` kills the nodes only once the load has logged as much as the first one, and fails if a log lacks a volume. Both commits ran with that script, as above.

| | 5105b39 | c427b472 |
|---|---|---|
| Time to writable: maximum | 27.4, 21.8, 22.9 s | 25.0, 25.7, 22.0 s |
| p99 | 23.8, 18.2, 21.1 s | 23.8, 22.3, 19.1 s |
| Median | 14.1, 12.2, 13.1 s | 17.2, 16.6, 14.0 s |
| Longest stall after the first write | 0.7, 0.4, 3.5 s | 0.6, 1.0, 0.4 s |
| From the start of the load, with the store down, until the kill | 6.1, 5.7, 5.4 s | 23.0, 20.0, 19.5 s |
| Verified blocks | 47,821, 47,947, 47,861 | 49,678, none, 47,733 |
| The whole run | 105, 81, 92 s | 190, over 190, 149 s |

A timeout of 190 s ended the second run during its verification. The maximum and the stalls are as before, but **opening 9,000 plain names is much slower**, and the median is worse.
The cause was not traced. One suspect is that a lookup polls its volume's hosts for as long as it waits for a check, which adds to the overload. A result that expires after 1 s is then broadcast again.

## Where the time goes

`storm.py --at-once` on idle VMs with 32 cores, with a build that logged each phase and counted the messages. Each column is one run, and has the changes of those to its left.
The cells are the seconds from the release until half, 90% and the last had finished. The first two columns ran on one VM, and the third on another.

| | 011c1620 | One election | And the broadcasts' fix, urgent checks (7bfb4a5a) |
|---|---|---|---|
| Process started | 0.3, 0.4, 1.3 | 0.3, 0.4, 1.7 | 0.7, 3.1, 4.6 |
| Cached catalog loaded | 0.8, 1.1, 2.1 | 0.7, 1.1, 1.9 | 0.7, 3.2, 4.9 |
| Disk open | 2.2, 4.4, 5.1 | 2.3, 3.9, 4.6 | 2.5, 5.5, 6.9 |
| Control links | 3.3, 13.3, 31.3 | 3.2, 9.0, 17.8 | 4.7, 11.6, 28.4 |
| Elections | 8.8, 14.3, 31.0 | 8.3, 11.1, 16.6 | 10.7, 17.2, 25.3 |
| Early name checks | 11.8, 21.6, 30.7 | 9.4, 15.8, 17.9 | 10.5, 17.6, 23.1 |
| NBD handshakes | 12.0, 16.1, 30.3 | 10.0, 13.1, 16.6 | 11.5, 17.7, 26.0 |
| Handovers | 20.7, 27.2, 31.4 | 17.1, 17.8, 17.9 | 23.4, 27.1, 28.4 |
| **Writable: median, maximum** | 17.5, 30.4 | 10.9, 16.9 | 12.6, 27.4 |
| The same in other runs, under `perf` or without the counters | | 12.1, 15.7; 11.1, 14.7 | 12.7, 23.8; 11.6, 20.8; 11.9, 21.0 |
| Failovers, handovers | 12,648, 11,404 | 9,946, 580 | 10,150, 1,632 |
| Rounds of name checks | 1,333 | 932 | 4,456 |
| For each node: TLS handshakes, packets, batches of broadcasts | 594, 8,459, 754 | 356, 3,912, 425 | 373, 5,840, 1,687 |
| The median node until all is healthy: on a core, waiting for one | 1.68, 27.1 s | 1.01, 14.9 s | 1.52, 22.5 s |
| The machine: user, kernel, idle, disk wait | 64, 26, 9, 1% | 61, 27, 10, 1% | 66, 25, 7, 1% |

The machine computes throughout, and the last volumes are last because their hosts wait for a core. The third column's later process starts were not traced.

## One election

The host of a volume's last controller now stands for election as soon as it needs the volume, and the restarted members wait for it. A query from any other node ends that wait.
In the second column, a waiting lookup also asks one node instead of four, and queries repeat only once a second. Those gains were not measured apart.

## Why opening 9,000 plain names took 20 s

| Store down | 011c1620 | A waiting lookup asks one node | And the broadcasts' fix |
|---|---|---|---|
| Open: half, 90%, last | 8.4, 10.9, 15.4 s | 5.9, 8.2, 13.7 s | 3.0, 3.9, 4.4 s |
| Until the load has run | 27.0 s | 21.1 s | 8.3 s |
| `Locate` messages of a node | 490 | 50 | 46 |
| Names that a node sends | 1,469,000 | 1,297,000 | 143,000 |

The suspected polling was the smaller cause. One flood is 9,000 names to 16 neighbors, or 144,000, and the counters showed ten times that. A host judged a new batch
before it had any receivers, so all counted as silent. If the next tick had a batch too, that state never ended: each batch repeated all earlier checks, and a round waited for 5 s.

## What failed: urgent checks in the storm

On 497 separate machines, 19 guests' hosts waited 4.5 to 6.5 s with their controllers elected. The code suggested early checks, which an overloaded host holds for 0.9 s a hop.
So the third column forwarded every check after 0.1 s, and started it before the volume served on any starting host. On the starved fleet that made five times the rounds
and four times the batches, and lost most of the second column's gain. It also had fewer repeated heartbeats and echoes, and a longer timeout for handshakes.

Since 69f9c1b1 a host with a scheduling delay of 50 ms starts the slow, batched check again, and any other the urgent one. **That combination has not run with 600 nodes on one machine.**

## What stood in the way at 7bfb4a5a

**10 s** leave a node 0.53 s of CPU, and the best runs used 0.9 to 1.0 s until all was healthy. Their first 10 s were about 40% TLS handshakes, 12% socket calls, 11% encoding and decoding,
and 4% loading the catalog and opening the disk. The share of the handshakes is an estimate: it includes the 25% of the samples without a stack, as ring's assembly keeps no frame pointers.
A node needs about 180 control links and 90 data links. At an estimated 0.6 ms each they take 0.16 s, or 3 s of the machine, which is the limit of this design.
Not tried: resuming the control link's session for the data link, caching verified chains, and not returning a broadcast to its sender.

**An idle node** takes 2.0 to 2.2% of a core among 600, against a target of 1%. Among 50 it took 2.6% on a busy machine, with about 130 iterations and 46 packets a second:
23 leases, 23 reports and 22 heartbeats. That was not reduced. It needs one lease for each pair of hosts, inside the heartbeat, and ticks that stop while nothing is due.
A node had about 20 threads after the restart. The I/O threads and tokio's blocking threads have fixed limits.

## Under 10 s

A build with counters for each kind of message ran under `perf` on idle VMs with 32 cores. At bc7a2e2a a node used about 900 ms until the last volume was writable:
about 250 for broadcasts, 200 for 351 TLS handshakes, 130 for sending and receiving 3,400 packets, 90 for its start, and the rest for encoding configs and for ticks. Every function runs on cold caches, so a scan of 180 peers is not free.
Much of the work is periodic, so it grows with the storm's length, and each saving saves again.

| Change | Its own effect, for each node | Measured on |
|---|---|---|
| A newer heartbeat replaces a queued one. Each had drawn its own witness report | 419 heartbeats became 238, and 235 reports 122 | 48 nodes on two busy cores, one run each |
| A request is not repeated within six scheduling delays, up to 1 s | 316 pre-votes became 158. With the row above, 0.77 s of CPU became 0.63 | The same runs |
| [One round of name checks](name-checks-in-a-restart.md), and [prechecks](path-selection.md) | 0.63 s became 0.44 | The same set-up |
| Light messages take the control link for 20 s | 148 handshakes became 64. With the encoding of each broadcast only once, 0.44 s became 0.31. At 600 nodes, 376 became 206 | The same, and one run each at 600 |
| A starved member keeps waiting for the last controller's host | 12,890 takeovers became 9,017 for 9,000 volumes. Once the storm had passed 8 s, the members' elections made it longer still | 600 nodes, together with the row above |
| No scan of all peers for a heartbeat, or of all certificates for a dial | About 15 ms in the profile before. Not measured after | |

`storm.py --at-once` with plain builds, alternately on one idle VM. Each commit ran its own script. In the first two pairs, the VM waited 102 and 56 s for its host during the run of 011c162, and 15 and 2 s during the other.

| | 011c162 | 5c3cffd2 |
|---|---|---|
| Time to writable: median | 18.6, 17.2, 11.5 s | 8.0, 7.5, 7.0 s |
| 90% | | 8.4, 8.1, 7.4 s |
| **Maximum** | 29.5, 27.1, 18.4 s | **8.7, 8.5, 7.5 s** |
| The median node until all is healthy: on a core | 1.64, 1.48, 1.06 s | 0.54, 0.52, 0.47 s |
| Waiting for one | 27.0, 23.2, 16.8 s | 7.9, 7.7, 6.9 s |
| Longest stall afterwards | 898, 451, 203 ms | 17, 23, 8 ms |
| Creating the volumes | 16.0, 11.4, 10.3 s | 7.2, 8.1, 7.0 s |
| Moving 300 replicas | Not reached, failed, 9.0 s | 12.4, 12.3, 12.1 s |
| An idle node: share of a core, memory | 1.8%, 47 MiB, in the third run | 1.4 to 1.6%, 52 MiB |
| The script | [Failed](bugs/restart-storm-misses-deadline.md) three times | Passed three times |

The tail is under a second, because all nodes share the cores and so finish together. The moves are slower and the memory is larger; neither was traced.

**As after a power loss,** with `--rebooted` at 561bb34a on another VM, the plain build took 9.94, 8.90 and **10.04 s**. The 99th percentiles were 8.8, 8.4 and 9.4 s; the last volumes were not traced.
The profile-guided build ran alternately with it and showed no gain: 9.06 and **10.05 s**. Its third run ended at the creates, when etcd did not answer within 2.9 s on a VM that was mostly waiting for its host.
Its two runs also had a stall of 0.9 and 1.1 s before any fault, against 0.05 to 0.13 s, which is unexplained.

**After the later bug fixes,** 0bf81189 took **10.52**, 9.30 and 9.52 s, and with `--rebooted` 9.74, 9.60 and **10.03 s**. The median node used 0.56 to 0.62 s of CPU, and all data verified.
The first pair's VM waited 179 s for its host, and the others 37 and 21 s. 5c3cffd2 was not run beside it, so the rise may be the VM's or the fixes'.
A profile of 50 nodes is flat: the kernel has 35%, the allocator about 8%, and no function of qvol 1%.

**The worse runs.** The build with counters, a few commits earlier, ran on a VM that waited for its host for 7 to 17% of its CPU time. It took 11.3 and 11.4 s with `--rebooted`, and 16.4 s without.
In that last run, late answers tripled the queries and doubled the prepares. So the slack is small, and work still grows with lateness.

**The costs.** For its first 20 s, an overloaded host's light writes pass through the peer's gateway.
A guest whose own host cannot reach a quorum waits while the members are starved, for up to 30 s after their start. That takes two faults.

### What stands in the way of 5 s

5 s leave a node 0.27 s. The limit of this design is about 0.2 s, or 3.7 s: 190 control links at 0.55 ms, and 0.09 s to start. The storm takes about twice that.

| The last profile, 560 ms for each node | ms | Not tried |
|---|---|---|
| Handshakes, with their system calls | About 115 | Half of the links join two members, only for their witness reports. The candidate could carry those, which changes the evidence of rollbacks |
| Broadcasts: 790 batches | About 100 | Fewer neighbors. Each node still handles every name of the fleet |
| Starting: the config, the cached catalog, the disk, the API | About 90 | Loading only the catalog's entries that are asked for |
| Other packets: heartbeats, reports, leases and elections | About 130 | Compact frames for them need a negotiation with 0.3.0 |
| Ticks, the WAL and the rest | About 125 | Another allocator. glibc's was a tenth of the first profile |

The shares are sums of the sampled functions, and ring's assembly, which has no stack, counts as handshakes.
