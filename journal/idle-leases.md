# The cost of an idle node

## Problem

An idle node with 45 replicas took 2.4% of a core (debug build, 100 nodes, a shared machine); the target is 1%. Counted from
the code, with about 90 peers, it sent 120 leases, 120 reports and 60 separate heartbeats a second, received as many, and ran 20 ticks.

## Options

| Option | Packets sent a second, calculated | Outcome |
|---|---|---|
| Heartbeats ride on reports | 270 | Too little |
| Leases every 500 ms | 150 | Rejected: halves the tolerated delay on busy volumes |
| Rounds aligned to the wall clock | 300, with fewer wake-ups | Rejected: needs synchronized clocks |
| Idle volumes renew every 2 s, and a lookup ends that | 60 | Chosen |

A fast failover matters only to a client that survives the controller's node, so a volume with a remote frontend never idles.
Any other client has to look the volume up first, which cuts the leases to `failure_timeout`. No lease decides safety.

With 600 nodes in a release build, the median idle node takes 0.8% and the p99 1.4%, in three runs. Earlier versions took
1.0 and 1.2%. The old code was not measured in that setting. A node sends about 180 TCP segments a second, acknowledgements included.

## Mistakes and costs

- Suspected, and absent: that saving witnesses keeps idle peers' disks busy.
- Lease rounds were scheduled from the time at which they ran, so eight late wake-ups would have added up in one idle lease.
- With the idle delay cut from 3 s to 0.5 s, a read every 0.8 s could have hidden a dead member for ever, since waking forgives the
  silence. A volume now idles only after each member has answered since its last request.
- A frozen host of an idle volume is noticed up to 2 s later, and a peer counts as down after 4 s instead of 3 s.
- The 50 ms tick stays, because the scrubber is paced by it. The scrubber's own cost was not measured.

## What remains, by peer and volume

Share of a core for each node, over 10 s, with every volume attached. One machine with a load average of 45 to 75, on which the same run varied from 1.8 to 2.2%. These figures precede the changes below.

| Nodes, volumes of each | Idle | With a scrape each second | Wake-ups a second when idle: gateway, shard, catalog |
|---|---|---|---|
| 12, 0 | 1.0% | 1.0% | 41, 24, 17 |
| 12, 15 | 1.6% | 1.7% | 53, 30, 19 |
| 12, 60 | 2.9% | 3.5% | 53, 28, 29 |
| 48, 15 | 2.0% | 2.4% | 90, 46, 17 |

So a node takes about 1% for its timers, 0.03% for each volume and 0.01% for each peer. The fleet's 22 dials a second and most of its 400 KiB/s are not in these runs. [Route trials](path-selection.md#prechecks) on starved machines are their likely cause.
Of the 80 to 90 KiB/s here, 48 are the paths' samples, whose rate does not depend on the peers.

- A scrape visited every volume of the cluster twice: to mask tenants' names, and to find the volumes without voters. The first took 0.02% of a core with 720 volumes, which would be 0.26% with 9,000. It now looks up only its own, and the second repeats only after a change of the catalog. The gain was not measured.
- `tcp_info` was read at every check of a connection that waited for a handshake or an echo. It is now read only with data in flight.

**What stands in the way of 1%** is the number of wake-ups. The profile is flat, and each costs about 120 µs, probably because its caches are cold. An empty node already takes 1% for its two ticks of 50 ms, its path checks and its polls of the store.
The path checks are an estimated 6% of the whole, so running them with the tick was not built. Ticks that stop while nothing is due were not tried: they would shift every timer that relies on one.
