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
