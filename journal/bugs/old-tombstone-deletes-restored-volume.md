# An old tombstone deleted a restored volume, with its new writes

**Found by** two independent model-run tests of the runbook's restore of a whole cluster.

**Symptom.** A volume was deleted after the backups. After the restore it was healthy, and took writes. All three replicas were deleted once one of them had
lacked a controller for 30 s, or a host without a backup started.

**Cause.** A host turned the store's `deleted/ID` into a "committed" config that no quorum had written, and passed it on. And a committed deletion removed every replica of its id, from any history.

**Fix.** The store deletes nothing any more. A deletion spares a config of a higher version, since every later config of its own history is a deletion too. A gateway also ignores it while it hears a controller of another epoch.
`declare-exact` raises each copy's promise to the boot number, which follows the wall clock, so the restored history has the higher version. The reconciler drops the tombstones of a deleted volume that has a majority again.

**Rejected.** Comparing epoch histories, as for a removal: an acknowledged write that is only in the tail looks like one that was cut, and gateways and routes have no commit index.

**Cost.** A replica stays until the operator deletes it if both of its peers lose their tombstones. Epoch numbers have 13 digits after a `declare-exact`, and a volume that serves beside the declared copy elects once more.

**Tests.** `a_tombstone_from_before_a_restore_deletes_no_restored_replica`, `restored_volume_outlives_the_tombstones_of_the_store_and_of_a_later_host`.
