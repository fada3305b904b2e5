# A plain name opened the replaced volume beside a replica of its successor

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Two hosts of a recovered volume died before the store had recorded it, and the old hosts returned. They served the old data under the plain name,
although the third host of the recovered volume was running.

**Cause.** A host answered a search only for a volume with a controller, or from the former owners in its catalog. Neither shows an unrecorded recovery.

**Fix.** A replica answers for the volume that it was recovered from. A node that sees the recovered volume serve records it as the successor of the listed one,
and answers too. Both also answer the search for the name that follows the old volume's election, since the store's outdated answer ends a handshake's own search.

**Test.** `storeless_recoveries`. In the catalog's `name_reuse`, `one_replica_of_an_unrecorded_recovered_volume_protects_the_name` and
`node_that_has_opened_an_unrecorded_recovered_volume_protects_the_name` fail without the fix.

**Cost.** By reasoning, a replica that has missed the recovered volume's deletion blocks the plain name while no host with the tombstone answers.
A node with a recorded successor scans its cached volumes once for each batch of searches.
