# A name opened its old volume after a store wipe, or after the upgrade

**Found by** an independent model-run test of the operator's tools. In both cases the old volume's hosts returned while the store and the new volume's hosts
were down. A running host listed the new volume, and the plain name still read the old one's data.

| Trigger | Cause | Fix |
|---|---|---|
| `recover`, then an empty store | The repair built a record's rivals from reports, and the old hosts sent none. Every node then replaced its cached rivals | The repair adds the reconciler's cached rivals |
| `delete --without-majority` under 63c5d30, then the upgrade | Such a tombstone was published only once its volume was reported as a rival | The reconciler lists the tombstones once, and sets `migrated-tombstones`. The lazy migration is deleted |

**Tests.** In the catalog's `name_reuse`: `repair_keeps_a_rival_whose_hosts_are_down` and `abandonment_of_format_version_1_protects_the_name`. The cost is one listing of the tombstones.
