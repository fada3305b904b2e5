# A plain name opened a volume that had lost it

## Found by

An independent model-run test of the documented limits.

## Symptom

After `delete --without-majority` and a create, the old hosts returned with the store down. The name opened the deleted
volume, even with every host up.

## Cause

The members kept their outage and their rivals in memory. Only a volume's own hosts answered a search. And no cached catalog
could tell whether its listing was older or newer than a volume that serves, because abandonments were not cached. A resize
and a repair also dropped a record's rivals.

## Fix

Every node caches abandoned volumes for good, from `catalog/abandoned/`. After an outage, which the replica's record now
keeps, a handshake searches for the volume's successor, and any host whose catalog shows one answers. A node stores a
successor that it learns of in its catalog cache. A repair keeps the name for a successor whose hosts are down.

## Test

`name_reuse.rs` in qvol-catalog, and `names.plain_name_without_store`.

## Cost

Version 3 of the catalog cache, and new fields on the wire. With the store down, a handshake by the plain name of a volume
that has ever had an outage takes 0.5 s; restarts used to end that. Every host answers the search for a volume that has lost
its name.

## Rejected or left open

One case has no fix, and an attempt to refute that failed. Let the store and every host that knows the successor be
unreachable, and the old members never have heard of it. Their state and their inputs then equal those after a plain outage,
in which they must serve. Letting the deletion wait for a majority, or leasing names from the store, would each give up a
promise. An export with the volume's id is safe. The expected failure is `names.plain_name_without_any_witness`.

Answering a search for the name from every catalog was rejected: after a power loss, each volume would draw an answer and a
dial from every host.
