# The store forgot the former volumes of a name

**Found by** an independent model-run test of the operator's tools, in a check of [an earlier fix](name-opens-volume-that-recover-replaced.md).

**Symptom.** The old volume's hosts returned while the store and the new volume's hosts were down. A running host listed the new volume, and the plain name still read the old data.

| Trigger | Cause | Fix |
|---|---|---|
| `recover`, a wipe of the store, a delete, and a create of the same name | The old volume was only a rival in the record that the delete removed | Such rivals move to `rivals/NAME`, and the reconciler adds them to the name's next record |
| A delete without a majority, a create, and a wipe whose repair ran on a host that had missed both | Only the reconciler restored abandonments, from its own cache | Every node restores those that the store still lacks after the repair |

**Rejected.** Listing the rivals as abandoned. An operator may delete the recovered volume in order to return to the old one.

**Tests.** The regression cases `abandoned_names`. In the catalog's `name_reuse`, `a_rival_outlives_the_deletion_of_its_successor` and `any_host_restores_an_abandonment_that_the_reconciler_has_missed`.

**Cost.** One more listing in each comparison of the catalog, and one at the start of a node that knows of an abandonment. A key under `rivals/` is never removed.

**A wipe between the delete and the create** still lost them, in five of five runs, because no node cached `rivals/`. Each node now keeps the rivals of a
record that is removed or changes its volume, as `orphaned_rivals`, until the store lists them again. A peer's listing does not end that, since a returning old host
still lists the old volume. After a repair, any node writes those of a free name back to `rivals/NAME`, for the nodes that never saw the record.
Keeping them in the cached `rivals` was rejected: each would be a candidate in every handshake, and a volume in `status`.

`abandoned_names.wipe_between_delete_and_create` and `rival_of_a_removed_record_outlives_a_wiped_store` fail without that. It costs version 4 of the
catalog cache, which earlier builds ignore. The wire is unchanged.
