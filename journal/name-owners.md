# A name is given on evidence, and its loss is stored with the volume

## Problem

[One volume for each name](one-volume-per-name.md) left four wrong answers. In each, the only record of a name's owner was in the store or a cache, or a host's silence counted as "no replica".

## Rules

| Rule | Closes | Cost |
|---|---|---|
| The volume that has lost its name stores the owner in its config. Lookups and the reconciler obey that. Only the owner's deletion clears it | The older volume opening after a store outage, a lost cache or an unnoticed restore | One config change for each conflict |
| After a wipe or a noticed restore, a create waits until all hosts but one have answered once | A second volume after the loss of the store and the reconciler's cache | Two dead hosts block creates after a wipe, until one returns or is removed |
| A name is freed only if every host answers | The single voter of a recovery under 0.2.0 on the one silent host | One dead host keeps reserved names, until it is removed |
| Every plain name is [checked](#every-plain-name-is-checked) with the store and the hosts | The older volume opening right after its return | A store read and a query to all hosts |

Rejected: leaving the store in repair until the hosts have answered. It needs no key, but each upgrade starts a repair too, and lookups get no answer from a store in repair.
Also rejected: a flag without the owner's id. A store that has lost the owner could not tell when to clear it.

`delete --without-majority` of the owner did not end a conflict, because the rule for recoveries of 0.2.0 gave the name back to the deleted volume: it looked for that among the record's duplicates only.

## What is impossible

**An unnoticed restore.** Let the store be backed up at time t, after which all hosts but H are down. In execution X a volume is created on H, which then fail, and the store is restored.
In execution Y the hosts H fail without a create. The other hosts return, and they and the store have the same state in both. In Y a create of that name must succeed, or three dead hosts
would stop all creates. So it succeeds in X. The same holds for a create that is unfinished at t: in Y it must run, and X differs only by a tombstone that bounded storage has forgotten.
The proof assumes that a create needs only the store and three hosts. A protocol that stored each create on a majority of all hosts would escape it.

The first version of this proof had the other hosts run, and lose their caches. That proves nothing: a host can tell that it has lost its cache, and could make creates wait as after a wipe.
qvol does not, because one lost cache and two dead hosts would then stop creates. That case is part of the known issue.

**The older volume.** In X the majority M of a volume fails, its name is given to another volume, and M returns while the store and every host that knows of that are unreachable.
In Y the name is not reused, and the same are unreachable. M has the same state and gets the same messages. P3 and P4 make it serve its name in Y, so it does in X.

The proof does not cover a reachable host that knows only a little, such as one with a minority replica or a cached listing of the newer volume. Such a host answers the check below.

## Every plain name is checked

At first only volumes from before 0.3.0 were checked, and with a search only if the store was down. Any other opened on a node whose cached catalog was old,
which lasts up to 54 s after a restart of 600 hosts even if the store runs.

| Option | Outcome |
|---|---|
| Check a volume only after its quorum was away | Not sufficient: three hosts that are cut off together keep their quorum while the name is reused, and a handshake can follow the end of the partition at once. Not cheaper either: after a restart of the fleet, every quorum was away |
| A host that knows the newer volume sends `SetNameOwner` to the older one, without the store | Shortens the exposure, but not to zero, since the first handshake can precede it. The sender needs the catalog's `duplicates`: a plain listing does not show which volume is newer |
| Check every plain handshake with a message to each host | Chosen for up to 64 hosts: it ends with the last answer. On 600 hosts it would take 180,000 connections, where the volumes need 47,000 |
| The same with a broadcast | Chosen for more hosts. It needs no new link, but only a timeout ends it |
| One search for all names of a host, repeated at its start and when it regains the store or a peer. It answers no `FindName` until that search has ended | One broadcast for each host instead of each volume, like that of the witnesses. It leaves the time that a host needs to notice the end of a partition |

A check needs an order of the two volumes, or else a leftover of a deleted volume would block its successor's name, and after each delete and create every host with an old listing would answer.

| Order | Outcome |
|---|---|
| The store's revision | An unnoticed restore repeats it |
| The time of the create, in seconds | The first choice. A clock that was ahead at the older create made the newer volume pass for a leftover, and the older opened although a host of the newer had answered. The same error let a real leftover block its successor. It now only adds refusals |
| A create records its predecessors' ids | Chosen: a deletion is evidence that needs no clock. It costs a create one range read. The list is bounded, tombstones are pruned, and earlier releases recorded none, so the store decides about any other leftover, which blocks the name only during an outage |
| Refuse the name beside every volume that is not known as deleted | Rejected at first, because an old backup of one data directory then blocks a name until an operator deletes its replica. [Chosen later](#the-store-does-not-order-two-volumes) |

A repair without caches gives the name to the first volume that it hears of, which can be the older. The newer was then listed as a duplicate, and so ignored. It now refuses the name.
A delete `--without-majority` of a duplicate had left no trace in the store, so it now flags that duplicate, or nothing would end the refusal.

A round does not wait for a failed link. Nothing dials a host that shares no volume, so that state could have outlasted a partition by days: such links are now probed.

## A name that only the creating node has heard of

A create counted a host as surveyed if it had answered that node, but ignored that answer's volumes once the host was unreachable again, as it does for the old reports of retired hosts.
With the reconciler down, the name got a second volume. While the key `surveyed` exists, such volumes now keep their names on every node.

## The store does not order two volumes

An independent model-run test on real processes found two wrong answers (`shared_names.py`).

| Finding | Cause | Rule |
|---|---|---|
| With the store down, `volume delete NAME` deleted the older volume, and `volume uri` printed its id, while handshakes were refused | A command asked only the hosts in its node's cache | A command runs the handshake's lookup. That also replaced a survey mode that waited 1 s for a dead member unless the store was up |
| After a second wipe, the plain name opened the older volume beside a running replica of the newer | The store's owner won unless the other had a later creation time. A repair only guesses the owner, and volumes of 0.2.0 have no time | Only a deletion explains a replica or a listed duplicate |

Status also omitted a duplicate whose hosts were silent, so no command could end its conflict. The price of the second rule is a refused name beside a restored replica of a forgotten volume,
or a volume that 0.2.0 replaced by two recoveries. Status prints the delete for both.

Refusing beside every cached listing was rejected. A host that returns to a build farm lists a deleted volume under each reused name, and would block them all until its sync, with the store up.

**Why a listing must yield to the store.** Let V serve, the store list only V, and the host H list only W, whose hosts are down.
In execution Y, W was deleted while H was away, its tombstone was forgotten, and V was created. In execution X, V was created first, the store was backed up, an unnoticed restore let W take the name,
and then the backup was restored. Give X the same clock readings, and enough changes before the backup that H's revision is the lower one, and its token is pruned in both. Then V's members, H and the store have the same
state in both. Y has only ordinary faults, so P4 makes the name open with no operator. So it opens in X. With right clocks, W's later creation time refuses it until H syncs.

Both proofs compare the states that qvol keeps. They do not show that no protocol could keep more. For example, an owner does not record its duplicates in its config, so that knowledge ends with the store and all caches.

**Second reading.** An independent model-run review checked both proofs against `find_conflicts` and `has_other_owner`, and found no error. The second rests on the forgotten tombstone:
with all of them kept, V's predecessors would tell Y from X. So the guarantees now claim it only for a bounded history. Refusing until H has synced would not help, because that sync erases W in X too.
