# Name checks and searches in a restart

## Problem

In a profile of [600 nodes that restart together](restart-storm.md), broadcasts took about 335 ms of a node's CPU: 145 ms to encode, 82 ms to decode, 53 ms to find duplicates and 54 ms to answer and forward.
On 496 machines, guests waited 5 s for volumes that already served. A check expired after 1 s, or else an overloaded host held it for 0.9 s a hop. Each volume that began to serve started a round of its own.

## Changes

| Change | Why |
|---|---|
| Each host retains a client's broadcast for 15 s, replays it to a neighbor that connects, and answers it again when a disk opens | A check need not be renewed, and reaches the hosts that start after it. It replaces the early rounds |
| A starting host checks all names that have waited 0.3 s in one round, also among up to 64 hosts | The check runs during the elections. The store is still read when the volume serves |
| A starting host does not search while a quorum answers with the newest config, or for up to 6 s while links keep coming up | That is evidence, where the 6 s of an overloaded host were a guess. Other hosts in a restart searched for every volume |
| Overload postpones only the repeats of a client's search | The first attempt could wait 8 s |
| Among over 64 hosts, an uncached name is searched before all hosts are asked, and a holder without a controller answers | With the store down, one such name dialed the whole fleet |
| The transport caches each broadcast's encoding | A host gets and sends it 16 times |
| A location advances only the lookups of its name | It advanced all of them. Not measured |

## Figures

`qvol-sim fleet power-loss`, one run each, with counters added and refused dials reported to the gateway. The cells are the mean for a host until all is writable, before and after. The later build also has other changes of that day, and
the changes above were not measured apart. *Starved* charges a handshake 11 ms and a message 57 times its CPU, and spreads the starts over 3 s instead of 1 s. In *outdated*, a quarter of the caches lack half of the names.

| | 48 hosts, starved | 200, starved | 200, outdated | 600 |
|---|---|---|---|---|
| `CheckNames` and answers | 1,914, 152 | | | |
| Batches of broadcasts | 69, 75 | 442, 293 | 253, 227 | 400, 251 |
| Broadcasts in them | 1,175, 1,185 | 13,916, 6,400 | 18,934, 15,073 | 65,676, 39,371 |
| Targets in them | 2,347, 1,185 | 3,085, 3,472 | 56,542, 17,786 | 220,227, 26,043 |
| Checks in them | | 61,944, 48,196 | 42,484, 47,904 | 134,750, 145,968 |
| `FindName` | 44, 43 | 52, 53 | 294, 42 | 152, 43 |
| Connections, mean | 87, 87 | 198, 198 | 227, 198 | 280, 253 |
| Connections, maximum | 93, 94 | 218, 212 | 278, 221 | 676, 276 |
| Writable, maximum, s | 6.9, 6.5 | 11.9, 8.2 | 3.0, 2.9 | 4.6, 3.0 |

The cache by itself, on a busy machine: decoding and encoding 600 broadcasts of 15 checks 16 times each took 45.8, 44.9 and 47.1 ms without it, and 4.5, 4.3 and 4.4 ms with it.

## What failed, or was rejected

| Option | Outcome |
|---|---|
| Not returning a broadcast to the neighbors that sent it | Built, in ca42190d. It saved 15% of the checks, 123,000 against 146,000 in runs that also differed in starvation. It needs a batch for each neighbor, which the cache made pointless |
| Trusting a quorum's answers for 8 s | Two scenarios failed, in which a volume moved just after them. It is now 0.75 s, and 4.75 s while queries are spaced out |
| Flooding one digest of the listings, and the names only if a host differs | Constant only while all caches are equal, which they are not in a fleet that creates volumes. Not built |
| A home host for each name | A dial for each name, and a few silent hosts would hide a volume. Not built |
| Flooding over the peers' links only | It would save 12 of 253 connections, and [a sparse fleet falls apart](finding-volumes.md#where-it-is). Not built |
| An early check on a host that is not starting | After a partition heals, the replay can be slower than the election. So such a host still checks when the volume serves. So does every host of a large cluster that has one of 0.3.0, which retains nothing |

## What stands in the way

A host's batches and dials no longer grow with the fleet, but its bytes do. Each check must reach every host, because any may hold the other volume: 20 bytes from each of 16 neighbors, which is 2.9 MB for 9,000 names, and one
lookup in the catalog for each name. Fewer neighbors would cut the bytes, and the chance to reach a host while half of the fleet is down. Most other broadcasts are the searches for witnesses, up to four for each disk.
A host takes a check to be complete after four hops of 150 ms and four scheduling delays each, so a starved host still waits seconds if its volume serves sooner.
