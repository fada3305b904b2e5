# A name opened the volume that `recover` had replaced (open for a `recover` under 0.1.0)

**Found by** an independent model-run test of the operator's tools, in a check of [an earlier fix](bug-name-opens-old-volume-after-store-wipe.md).

**Symptom.** The old volume's hosts returned while the store and the new volume's hosts were down. A running host listed the new volume, and the plain name still
read the old data. Three triggers showed it: `recover --without-store` and then an empty store, `recover` under 0.1.0 and then the upgrade, and a wipe after
`recover` whose repair ran on a host that had missed the recovery.

**Cause.** A record's rivals came only from reports, the store and the reconciler's cache. Here none of them had the old volume. The record named it in
`recovered_from`, which the nodes' catalogs do not hold.

**Fix.** `plan_record` adds `recovered_from` as a rival unless it is deleted. It has no hosts until one reports it.

**Still open.** The fix does not cover the upgrade. By reading, 0.1.0's `recover` tombstones the old volume as deleted, so the reconciler drops the rival, although
the absent hosts can still serve it. Keeping a deleted predecessor as a rival was not tried.

**Tests.** `recovered_names`, of which `recover_before_upgrade` is expected to fail, and `recovery_during_a_store_loss_protects_the_name` in the catalog's `name_reuse`.

**Cost.** If the store loses the old volume's tombstone, the record can keep a rival that no host has.

**Limit.** After two recoveries, such a record names only the direct predecessor.
