# A store that had missed a recovery overrode the known successor

**Found by** a model's reading of the name resolution.

**Symptom.** A volume was recovered during a store outage, and its hosts died before the store returned. Nodes that had refused the plain name then opened the old volume.

**Cause.** A handshake ignored the cached successors once the store had answered, and the store still listed the old volume.

**Fix.** A cached successor counts until its deletion is known. `qvol status` reports it as a `name_conflict`, and `volume delete --id` accepts its id.

**Test.** `absent_successors.recovery_that_the_store_missed`, and `store_that_missed_a_recovery_does_not_override_a_known_successor` in the catalog's `name_reuse`.

**Cost.** If the recovered volume is gone for good, the old one's plain name is refused until an operator deletes the recovered one.
