# A name means one volume

## The problem

In 0.2.0, `recover` and `delete --without-majority` gave a name away while the old volume's hosts could return. Those hosts must serve
with nothing else up, so they served old data under the name. Each fix spread the news of the new owner further: rivals, successors,
orphaned rivals, a search after each outage, a count of recoveries in the log index. After about twenty such fixes (`bugs/name-*`,
`bugs/store-*`, `bugs/deleted-successor-*`), four known issues were left, two of them wrong answers. One needs no bug at all: every
host that knows the new owner is down.

## Options

A state search over 5 hosts, 2 moves and one wiped disk checked when a name may be freed.

| Rule | Result |
|---|---|
| At `recover` or an abandonment (0.2.0) | The old hosts return alone and serve |
| Once the hosts are taken off the list | The same: a host keeps its disk and its certificate |
| Once a majority of the listed members has a tombstone | The catalog missed a move, and the real members serve |
| Only by a delete that the volume's quorum commits | No violation |
| After a survey that finds no replica, with two silent hosts | Those two are a majority |
| The same with one silent host | No violation |

The two safe rules are built. The second frees the name of a volume whose disks were all replaced, which would otherwise be
reserved for ever. `delete --force` had a weaker form of it, which asked only the listed hosts: the third row.
Both counterexamples are tests in `qvol-catalog/tests/agent/names.rs`, since the rule is the catalog's.

## Decisions

**The reservation is a flag in the name's record.** The first plan kept `catalog/abandoned/ID` and had creates consult the cache.
That races: an abandonment can remove the record between the check and the intent's guard. With the record in place, every existing
guard works, `deleted/` holds only real deletions, and a node's cache can drop an entry again.

**Raising the format starts a repair, and each repair migrates.** A marker key for "migrated" would be lost in a restore, and creates would
have to wait for it. They already wait for a repair, and a restored old backup gets one too. The migration first read its four prefixes in turn.
Those 8 ms let a new cluster's first create overlap the repair's survey, and it took 1.1 s instead of under 0.25 s. They are now read at once.

**A repair keeps a cached name if any listed host is silent.** It used to need all three silent. After a recovery or an
abandonment one host answers without a replica, so a wipe would have freed exactly the names that must stay.

**The source of a recovery is an ordinary unavailable volume** until the operator deletes it. Calling it a leftover, as 0.2.0 did, is a guess:
with two names both volumes can live for years, and a later real outage of the source would raise no alert. Status only adds the advice.

**A record still lists the other volumes of its name.** The plan was to delete that list too. But names that 0.2.0 reused exist, and without it only the
old volume's own hosts would refuse a name that two volumes serve. It is now only what hosts reported or the upgrade found: no inheritance, no
restoring from caches, no messages between hosts. While the store is down, a node that has not cached it can still open the old volume.

**`recover` still asks the store by default.** The name needs none. The question is whether the source is a leftover of a deleted volume, whose
data the operator would take for the current one's.

**The plan has a checksum field.** The new id used to be a checksum and a 32-bit nonce, to refuse a plan that names an existing volume. A name that is
unique by its id needs all 64 bits random.

**Nothing parses an id out of a name.** 0.2.0 accepted `x.r-0123456789abcdef` as a chosen name, so the suffix proves nothing.

## Found by an independent model-run review

**A repair freed the name of a volume that had moved.** It is the table's third row once more. The volume moved off all three hosts while the store
was down, its new hosts failed, and the store returned empty. The cache listed only hosts that answered without a replica, so a create took the name.
A repair now keeps every cached name while two hosts are silent, as the other two ways to free a name do. The price: a reconciler with a very old cache
can list a forgotten volume until at most one host is silent. Test: `moved_volumes.store_is_wiped_while_new_hosts_are_down`.

**A wipe gave a shared name to its old volume.** The repair rebuilt the record from the reports, so the volume with running hosts became the owner,
and that record then erased the conflict from every cache. The plain name read the old data, with the store up. A repair now first writes the cached
duplicates and their owner, through the function that the migration uses. So this much of "restoring from caches" is back. It is limited to a noticed wipe or restore, in which
the cache is the newer of the two. Test: `reused_names.store_is_wiped_while_new_volume_is_down`.

**A returning host's cache replaced a reservation.** A host with no listed volume takes a peer's catalog. If the only record was a reservation, every host
took the outdated catalog of the volume's returning hosts, until its next poll or for the whole outage of the store. Status then lacked `leftover_volume`.
A reserved name now counts as a catalog. Test: `outdated_catalog_of_a_returning_host_does_not_replace_a_reservation`.
