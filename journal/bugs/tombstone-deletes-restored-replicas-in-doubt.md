# A host without a backup deleted a restored volume

**Found by** an independent model-run test of the restore of a whole cluster.

**Symptom.** A volume was deleted after the backups. A host without a backup started before `declare-exact`, and all three restored replicas were deleted within seconds.
If 011c162 had run `declare-exact`, that happened at any later crash of the members, and took the new writes too.

**Cause.** A deletion removed every replica with a lower version. Versions do not order two histories, unless this release's `declare-exact` has [raised the epoch](old-tombstone-deletes-restored-volume.md).

**Fix.** A replica obeys at once only a deletion that it has stored, or that its own controller has committed. Otherwise it asks the voters of its own config, and goes once those [without a tombstone](restored-copy-is-deleted-after-recover.md) are no quorum.
A real deletion always gets there, starting with the newest config, and a restored majority never does. An intact replica also raises its promise to the deletion's epoch, so that its next config outranks the tombstone.
Status lists a quorum that stays, and `volume recover --id` and `delete --without-majority` accept it.

**Rejected.** Keeping every replica in doubt leaks one at each deletion during a rebuild, and misses the intact ones. Raising every epoch at the upgrade lets a replica outlive a real deletion. Stored tombstones have no epoch history to compare.

**Cost.** A replica that has missed a deletion of a later epoch, or is in doubt, keeps its space while one of its other two voters is silent, until that host returns or is removed.
A voter that missed a real deletion and one that was rolled back to before it look like a restored majority, and need the operator's delete.

**Tests.** `undone_deletions`, and in the simulator `a_tombstone_deletes_no_restored_replica_of_a_lower_epoch` and `restored_replicas_in_doubt_outlast_a_tombstone_until_the_operator_acts`.
