# After two recoveries in one store outage, the store's return gives the name to the original volume

Found by an independent model-run test of the fix for [intermediate volumes](name-opens-intermediate-volume.md).

**Symptom.** Without the store, A is recovered as B, and B as C. One replica of C runs, and A's majority returns. Once the store returns,
the plain name opens A with old data, and status calls C a leftover. 3 of 3 runs on 715a887, and 2 of 2 on ba1a997.

**Cause.** No host reports B, so the store keeps A and lists C as a rival, and nodes drop their cached successor.
`may_descend_from` took every volume that is no recovery for a reuse of the name.

**Fix.** It does so only if the recovered volume was deleted without a majority. Otherwise the name is refused, and status reports `name_conflict`.

**Cost,** from reading the code. The count does not prove descent. If a volume is recovered three times and deleted, and the leftover of its
second recovery is kept, that leftover blocks a new volume of the name until it is deleted. Status prints the command.
So does [a replica that missed an ordinary deletion](missed-deletion-blocks-reused-name.md), which is open.
The protection still needs a running replica of C. Without one, the hosts would have to report their cached successors to the reconciler.

**Tests.** `recovery_branches.store_returns_beside_original_volume.2`. In `qvol-catalog`, `one_replica_of_the_last_recovery_protects_the_name_from_each_earlier_one`
and `leftover_of_a_deleted_second_recovery_does_not_block_a_reused_name`.
