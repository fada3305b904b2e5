# Finding a volume whose hints are all wrong

## Problem

A lookup took the only config that it knew after 500 ms, with or without a controller. On real processes, a leftover of a
deleted volume and an uncommitted deletion each blocked a handshake for the whole 90 s of a test. A dead older volume made
its name ambiguous. After three members had restarted on new ports, a host without a replica needed 13.7 s to read.

The search for a moved volume asked two random hosts four times a second, so its time grew with the fleet. It was also
suspended for up to 10 s after a start, because each new peer costs a TLS handshake.

## Which volume

Only a confirmed controller ends a lookup. A handshake needs one anyway. A handshake that takes over 1 s is resolved again.

The hard case is one serving volume beside another candidate that is silent. That candidate may be a leftover, or the true
owner with its hosts down, and ids carry no order.

| Rule | Outcome |
|---|---|
| Refuse | Rejected: a leftover blocks the name while the store is down |
| Serve only what the cached catalog lists | Rejected: a store that fails just after a create leaves every cache outdated |
| Order by creation time | Rejected: a silent candidate has no config to read it from |
| Serve it, unless it is *known* not to own the name | Chosen. The evidence is `recovered_from`, the store's answer, or a cached list of rivals |

A node that knows only the old volume would still open it after a recovery. So a plain name always asks the hinted hosts, one of
which made the recovered volume, and waits up to 250 ms for them. That is the cost while a member's host is silent.

A recovery used to count as a deletion in the catalog. Without that, the status records of the lost hosts gave the name back to
the old volume once the new one was deleted, and a create on the reconciler's host failed. Such a volume now needs a host that
answers for it. Status records from before a restore are ignored for the same reason.

The review broke the assumption that some host of the old volume knows of the new one. After `delete --without-majority` and a create on
other hosts, the old hosts returned with the store down, and all three served the old data under the plain name.

| Option | Outcome |
|---|---|
| Search, and wait, at every plain handshake | Rejected: a flood and 300 ms for each |
| Search at every start | Rejected: each step of a rolling restart floods the fleet, and a healed partition is missed |
| A member searches when it promises after a start or 2 s without a controller, and remembers the result | Chosen: a name changes owner only while its volume has no majority, so an election ends that |
| That, with no wait for the search | Failed its test under load: a handshake just after the election was faster than the search |

A repair of a wiped store gave a name to whichever volume was reported first, and a leftover then blocked its successor. It now asks a lookup.

## Where it is

| Option | Outcome |
|---|---|
| Ask every host at once | Rejected: after a power loss every host searches, which is 180,000 connections among 600 |
| The same, only while most peers are up | Rejected: no search at all during a large outage |
| Gossip every volume's location | Rejected: each move would send the whole table, or need versions for each entry |
| Flood over the links that volumes already need | Rejected: a sparse fleet falls into separate groups |
| Neighbors by position in the host table | Rejected: they all change whenever a host joins |
| Flood over a random graph that a hash of both ids defines | Chosen: symmetric, without state, and a growing fleet only drops edges |

Those were rejected by reasoning, not by measurement. The degree doubles only on failed dials, never on silence, so that slow
handshakes do not cause more of them. One run each of the fleet simulation, with 300 hosts:

| | Before | After |
|---|---|---|
| Power loss: connections of a host, mean and maximum | 226, 331 | 235, 280 |
| Power loss: time to writable, median and maximum | 1.99 s, 2.30 s | 1.91 s, 2.15 s |
| Half the racks down: messages a second and host | 471 | 538 |
| They return: connections of a host, mean | 260 | 260 |
| They return: time to writable, median and maximum | 1.51 s, 2.76 s | 1.80 s, 2.19 s |

The second build also has the release's other protocol changes. That simulation charges a handshake 2 ms and no CPU, so the
connection count is the measure of a storm. The storm of 600 real processes was not run again.

One surprise: the new links make their hosts witnesses of each other's disks. Two scenarios that needed an unnoticed rollback
found it noticed.
