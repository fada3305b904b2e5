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
If the reconciler had cached that record and restarted during the outage, the listing was not new to it, and stayed. It is always new to the hosts that forgot the deletion, so they now check it too.
Checking every generated name at a reconciler's start would be simpler, but would hide a volume that has lost all three disks.

## Waiting

The creating node found the new volume's controller with its next query, on a tick of 50 ms. The controller now sends its location to the node that activated it.
A pre-vote can overtake the activation of its replica, which made such a create take 34 ms in virtual time. The candidate now repeats it once, when the pending replica asks for the config, and the create takes under 25 ms.
Sending the config ahead of the pre-vote gained nothing: it passes through the gateway, and the pre-vote does not.
A delete right after a clean disconnect took 22 to 34 ms before this change, in nine runs with qemu-io on three hosts, so that path is unchanged.

## Every host clones at once

On 497 machines with the store down, one clone command on each host took a median of 7 s, and 21 failed. One host cloned 2,000 volumes in 1.7 s.
Each command asked all hosts twice, for the image's holders and for their space, so the fleet needed a TLS handshake for each pair. All hosts also dialed the parent's three.
A survey that timed out was reported as an outage of the store, because it shared the store's retry loop.

| Option | Outcome |
|---|---|
| Ask eight random hosts in different racks, and all only if those cannot hold the volume | Chosen, for up to four volumes. Tests count 9 of 600 hosts |
| Name three hosts for the create | It would pin the replicas, so that the rebalancer leaves them |
| Skip the name check for a clone | The plain name could then clone the older of two volumes. With a snapshot's id, the host's own copy of the image answers instead |

On one busy machine, with 24 nodes and with the store and the parent's hosts paused, a clone took 48 to 178 ms. That is one run of 21 commands.
