# A name opened the volume that `recover` had replaced

**Found by** an independent model-run test of the operator's tools, in a check of [an earlier fix](name-opens-old-volume-after-store-wipe.md).

**Symptom.** The old volume's hosts returned while the store and the new volume's hosts were down. A running host listed the new volume, and the plain name still
read the old data. Three triggers showed it: `recover --without-store` and then an empty store, `recover` under 0.1.0 and then the upgrade, and a wipe after
`recover` whose repair ran on a host that had missed the recovery.

**Cause.** A record's rivals came only from reports, the store and the reconciler's cache. Here none of them had the old volume. The record named it in
`recovered_from`, which the nodes' catalogs do not hold.

**Fix.** `plan_record` adds `recovered_from` as a rival unless it is deleted. It has no hosts until one reports it.

**The upgrade** needed a second fix. 0.1.0's `recover` tombstones the old volume as deleted, so the reconciler dropped the rival, although
the absent hosts can still serve it. That is a deletion without a majority, so `abandon_predecessors` lists it under `catalog/abandoned/`, which every node keeps. It lists
the name's other tombstones too, since one may be of an earlier recovery. A deleted rival in the record would have ended with the next recovery or reuse of the name.

A first version took the predecessors from the hosts' reports. It passed the catalog's test and failed on real processes. By reading, the reconciler ignores reports from before the
change of format, and its first survey precedes the opening of the disks. It now takes them from the stored records.

**Tests.** `recovered_names`, and `recovery_during_a_store_loss_protects_the_name` and `recoveries_that_delete_the_old_volume_protect_the_name` in the catalog's `name_reuse`.

**Cost.** If the store loses the old volume's tombstone, the record can keep a rival that no host has. Each deleted predecessor costs one scan of the tombstones, and
an entry in every node's cache for each deleted volume of its name.

**Limits.** After two recoveries and a loss of the store, a record names only the direct predecessor.

**A recovery and a delete under 0.1.0** leave no record of the recovery. The stored reports of the absent hosts still list the old volume, so `migrate_tombstones` now
also lists each deleted volume that a report has. `recovered_names.recover_and_delete_before_upgrade` failed in one of two runs without that. It misses a volume that no absent host had reported.
Listing every tombstone of 0.1.0 was rejected, because every node would cache each volume that was ever deleted.
