# The store forgot the former volumes of a name (partly open)

**Found by** an independent model-run test of the operator's tools, in a check of [an earlier fix](bug-name-opens-volume-that-recover-replaced.md).

**Symptom.** The old volume's hosts returned while the store and the new volume's hosts were down. A running host listed the new volume, and the plain name still read the old data.

| Trigger | Cause | Fix |
|---|---|---|
| `recover`, a wipe of the store, a delete, and a create of the same name | The old volume was only a rival in the record that the delete removed | Such rivals move to `rivals/NAME`, and the reconciler adds them to the name's next record |
| A delete without a majority, a create, and a wipe whose repair ran on a host that had missed both | Only the reconciler restored abandonments, from its own cache | Every node restores those that the store still lacks after the repair |

**Rejected.** Listing the rivals as abandoned. An operator may delete the recovered volume in order to return to the old one.

**Tests.** The regression cases `abandoned_names`. In the catalog's `name_reuse`, `a_rival_outlives_the_deletion_of_its_successor` and `any_host_restores_an_abandonment_that_the_reconciler_has_missed`.

**Cost.** One more listing in each comparison of the catalog, and one at the start of a node that knows of an abandonment. A key under `rivals/` is never removed.

**Still open.** No node caches `rivals/`, so a wipe between the delete and the create loses them. The expected failure `abandoned_names.wipe_between_delete_and_create`
showed that in five of five runs. Not tried: a list in every node's cache, as for abandonments, from which a volume is removed if it regains the name.
