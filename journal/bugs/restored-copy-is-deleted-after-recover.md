# A restored copy was deleted beside a tombstone

**Found by** an independent model-run review of the rule that only a replica's own quorum deletes it, and then shown in the simulator.

**Symptom.** Two replicas of a deleted volume are restored and in doubt, and the third host has the tombstone. After `volume recover` from one copy, or the loss of its disk, the other was deleted.
If the hosts were restored one by one while the third was down, both were deleted at its start.

**Cause.** A replica obeyed the tombstone once its remaining voters were no quorum. Any absence counted, and a voter that had once answered so was not asked again.

**Fix.** A voter counts only if its disk has a tombstone that is at least as new as the replica's config, and only with the other answers to the same round of questions (`CheckTombstones`).
Status, `recover --id` and `delete --without-majority` use the same rule, so a copy that stays is listed.
For an intact replica that the quorum had replaced before the deletion, an absent voter still counts. The first fix kept it, which failed `a_removed_replica_is_deleted_although_every_host_that_it_knows_was_wiped`.

**Not a bug.** One host that is restored while the other two run still loses its replica: the volume's quorum has deleted it, and nothing tells that restore from the repair of one host.

**Cost.** A replica that missed a deletion of a later epoch needs the operator's delete if another voter has been wiped or removed since. During a rolling upgrade it waits for its voters' upgrade, because earlier releases skip the question.

**Tests.** `undone_deletions.two_copies_beside_tombstone`, and in the simulator `a_recovery_beside_a_tombstone_…`, `a_wiped_disk_beside_a_tombstone_…` and `a_tombstone_that_a_restore_has_replaced_…`.
The swarm now discards leftovers only after 60 s, if the volume has lost a replica and the hosts' own reports show a quorum without the tombstone.
