# Status omitted a name conflict with a listed volume that no host had

**Found by** an independent model-run test of the operator's tools.

**Symptom.** All hosts were restored from a cold backup, and the store was kept. A name that had been reused since the backup was refused, while status said that nothing needed attention.

**Cause.** Status took a listed volume whose hosts all answered without it for an outdated cache entry, even if the cache was current. A handshake trusts the store.

**Fix.** With a current catalog, that volume is in a `name_conflict`, which prints the command that deletes it.

**Test.** `absent_successors.cold_restore_of_all_hosts`.

**Cost.** None known.
