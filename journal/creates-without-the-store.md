# A generated name needs no store

## Problem

A build farm stopped whenever the store was down, although only the uniqueness of a chosen name needs it.

## Decisions

| Decision | Rejected | Reason |
|---|---|---|
| The node draws the id for each attempt | An id from the client, which would make a retry idempotent | Tombstones are bounded, so a delayed retry could create a deleted volume again under the same id |
| One path, whether or not the store is up | An intent while it is up | The path for outages is then the one in daily use |
| Placement from the survey, which every create shares for one poll interval | Heartbeats | The survey needs no store, and already has the draining, full and refusing hosts. Its cost is one status call to each host in each interval with a create |
| The store's lack of a generated name proves nothing | Trusting it | The record follows a host's report, up to 12 s after the create has returned. A wrong name then takes 30 s to fail while a host is down |
| During an outage, the tombstone of a generated name settles if the cached catalog lacks the name | Settling every such tombstone at once | A record from before the outage would stay for good, like that of a volume that has lost its replicas |

A record can reach the store just before an outage, and miss the hosts' caches. The reconciler checks each new listing against the hosts, and now postpones that check until the store is back.
If the reconciler has cached that record and restarts during the outage, the forgotten volume stays listed as unavailable until `volume delete --force`.

## Waiting

The creating node found the new volume's controller with its next query, on a tick of 50 ms. The controller now sends its location to the node that activated it.
A pre-vote that overtakes the activation of its replica is repeated only after 20 ms.
A delete right after a clean disconnect took 22 to 34 ms before this change, in nine runs with qemu-io on three hosts, so that path is unchanged.
