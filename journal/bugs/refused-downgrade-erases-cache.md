# A refused start of an earlier build erased the catalog's cache

**Found by** an independent model-run test of hosts' identities and upgrades.

**Symptom.** With the store down, the only node that knew a name's successor was started once with an earlier build. The plain name then opened the abandoned volume.

**Cause.** Builds after 0.1.0 ignore a newer cache and save their own, before they refuse the data directory.

**Fix.** Each save keeps a hard link with the version in its name, which is read if `catalog` has version 2 or 3.

**Test.** `catalog_outlives_a_save_by_an_earlier_program`. The original sequence with 63c5d30 passed in one run. CI lacks that build.

**Cost.** Two more directory operations for each save.
