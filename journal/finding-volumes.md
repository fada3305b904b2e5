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

One search is not enough either. If the old majority returned inside a partition, nothing searched again after it healed, and the plain name opened the old volume
for as long as the store was down. Repeating the search in the background would flood the fleet after every power loss. So the members only remember the outage, and each plain
handshake of such a volume reads the store, or without an answer searches for 0.5 s.

The rest is inherent. P3 makes a majority serve with the store and every other host down. That looks the same as a partition behind which the name was given away, so any rule that
refuses in the second case breaks P3 in the first. A longer search only moves the boundary between slow and down.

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

Those were rejected by reasoning, not by measurement. At first the degree doubled only on failed dials, so that slow
handshakes would not cause more of them. One run each of the fleet simulation, with 300 hosts:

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

## Nearly all hosts silent

A dial to a silent host fails after 5 s, so with 4 of 200 hosts up a search took one such wait for each doubling. Silence must widen it, and a storm must not.

| Option | Outcome |
|---|---|
| Widen with the age of the search | Rejected: in a storm every search is old |
| Count only neighbors whose link is up | Rejected: an open link to a silent host stays up for 2 s, at each hop |
| Pass the sender's degree on | Rejected: one isolated host would make every other dial the whole fleet |
| Count the neighbors that answered, and widen fourfold after 0.3 s without four of them and without any new link | Chosen: in a storm links come up all the time |

A base neighbor answers for free, since it passes each broadcast back. A wider one replies with an empty batch. Echoing the batch instead would keep each wide edge
in use for as long as anyone searches.

The simulated power loss of 600 hosts, one run each, before and after this and the repeated name search: 272 and 271 connections a host (at most 694 and 690), and writable
after a median of 2.41 and 2.43 s (at most 2.96 and 3.14 s). That simulation charges a handshake no CPU, and the storm of real processes was not run.
With 4 or 12 of 1,500 simulated hosts up, a search took 1.4 s, and 2.7 s on a host that had just started.
