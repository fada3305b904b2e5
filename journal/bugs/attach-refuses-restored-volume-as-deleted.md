# A running `qvol attach` refused a restored volume as deleted

**Found by** an independent model-run test of the restore of a whole cluster.

**Symptom.** A frontend had seen a deletion that the restore undid. It kept refusing `NAME:VOLUME_ID`, while the nodes served it.

**Cause.** `ForgetDeletion` reaches only hosts. Nobody was asked about a deleted route, and each handshake kept that route cached.

**Fix.** If its catalog lists the id, a standalone frontend asks the listed hosts before it refuses. Only a newer config clears the deletion, as before.

**Cost.** Such a refusal takes up to 250 ms longer if a listed host is silent.

**Test.** `undone_deletions.frontend_has_seen_the_deletion`.
