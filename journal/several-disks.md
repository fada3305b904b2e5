# Several disks on a host

The shards, slots and endpoints existed, but a node started only slot 0, and placement knew only hosts.

## Which disk is this?

A member's address has a slot, so a directory must get the same slot at each start. The slot is in a label in the directory. Reading a label can hang,
and until every disk is open the gateway must not say that its host lacks a replica. So a table in the state directory says which slots to expect, and
a path that the table lacks gets a provisional entry. The label always wins over the table.

| Option | Why not |
|---|---|
| The position in the list | A reordered list makes every replica of the host look lost |
| The slot in the shard's own record | The disk must be recovered before its thread and mailbox have a name |
| A random id beside the slot | With `--format-if-empty`, a late mount would find its slot taken by a newer id, and be refused |

A directory without a label is from a release with one disk, and so has slot 0. A new directory therefore gets a label without a slot when it is formatted.

That slot is only a guess, so it yields to every label. Before, a disk that lost its label while two directories were swapped was relabelled with the other's slot.

## A lost table

With the table only in the state directory, its loss made a removed disk active again, although other hosts had counted its replicas as deleted.
So each disk has a backup, written in the background, and a start merges the backups as it reads the labels. A backup never removes an open disk.

| Option | Why not |
|---|---|
| Mark the removed disk's label | The removed disks that still hold replicas are the failed ones |
| Make `Removed` permanent in the gossiped host record | A host that is wiped entirely starts again at slot 0 |

## Where a drain lives

| Option | Why not |
|---|---|
| In the disk's own record | A failed disk is the one that most needs draining |
| In the store, driven by the reconciler | It needs the store, and the catalog lists a volume's hosts, not its disks |
| Driven by the host | The host cannot list the replicas of a disk that does not open |

The host stores the mode in its table, and publishes it in its `HostInfo`, of which it is the only writer. Each controller sees whether one of its voters
is on a draining or removed disk, and replaces it as it replaces an absent one. So there is no driver, and nothing to resume after a crash. All of the
disk's volumes get a learner at once, and the resync admission limits the copies, as after a host's loss.

## Two replicas on one host

A learner may be on the host of the voter that it replaces. The joint config is then {A0, B, C} and {A1, B, C}. Each set has three hosts, so the loss
of host A leaves a majority of both. `choose_outgoing_voter` already removed the voter on the learner's host first, because a lost replica is replaced in place.

A removed disk never answers the question whether a former replica is gone, so deletions would never settle. A shard therefore takes `Removed` for that
answer. That is why a slot is never reused, and why a removed disk cannot be added again with its data.

## Links

Data links join a gateway and a shard, so they grow with the disks. Scans join two shards, which would be the square. Small scan messages between
different slots now go through the receiver's gateway. Chunks of 128 KiB or more keep a direct link, which only a running resync has, and which closes after 60 s idle.
Sending those through the gateway too would put a rebuild's decryption on the thread that serves the guests.

With three hosts and 48 volumes, after a drain and a scrub of every volume, a node had 10, 34 and 65 links with 1, 4 and 8 disks, and 20, 44 and 67 threads.
There is no figure without the relay.

## Stalls and memory

The fault test `replicas_of_a_hung_or_dead_disk_are_rebuilt_on_the_other_disks_of_its_host` prints the longest stall of each phase. The disks are on the guests'
own host, at 3,000 requests a second, with the store down. One run of a debug build on four cores of a busy machine gave:

| Phase | Longest stall |
|---|---|
| No fault | 12 ms |
| Add (twice) | 18 and 29 ms |
| Drain and remove | 19 ms |
| Hang (`fsfreeze` under a loop device) and rebuild | 15 ms |
| Remove the hung disk, and add | 18 ms |
| Death (file system shutdown) and rebuild | 10 ms |

A node with 8 disks and the default sizes peaked at 965 MiB, of 2,816 allowed, with 16 guests at depth 32. Its 384 MiB of data did not fill the caches.
