# The steps that undo an upgrade omitted the store

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a restore of all hosts' cold backups, 0.1.0 created no volume. Under 63c5d30, every replica was also in doubt.

**Cause.** The upgrade had raised the store's format to 2, and the emptied state directories had held the markers of 63c5d30.

**Fix.** The changelog adds an empty store and `declare-exact`.

**Test.** `undone_upgrades.restore_of_cold_backups` fails if it keeps the store.
