# A restored store ran a cancelled create, or kept a deleted volume listed

**Found by** two independent model-run tests of the catalog.

**Symptom.** A pending create that `volume delete` had cancelled ran after a restore. A forgotten volume stayed listed for good if the reconciler restarted within 20 s of a restore.

**Cause.** A cancellation leaves no trace outside the store. And only the reconciler checked new listings, which it remembers only in memory.

**Fix.** Every unplaced create of an earlier history is dropped. Each listed host checks a new listing too, as it did for generated names.

**Cost.** A create that is pending across a restore must be repeated.

**Open.** If the reconciler and all three hosts restart within those 20 s, the name still needs a `volume delete --force`. Checking every listing at each start would also unlist a volume that has lost all its replicas.

**Tests.** `restored_create_intent_does_not_undo_its_cancellation`, `restored_listing_is_removed_although_the_reconciler_restarts`, and the expected failure `restored_listing_is_removed_although_all_its_hosts_restart`.
