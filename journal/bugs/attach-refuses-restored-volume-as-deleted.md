# A running `qvol attach` refuses a restored volume as deleted

**Open.** Found by an independent model-run test of the restore of a whole cluster.

**Symptom.** A frontend had seen a deletion that the restore undid. It kept refusing `NAME:VOLUME_ID`, while the nodes served it.

**Cause.** `ForgetDeletion` reaches only hosts. Nobody is asked about a deleted route, and each handshake keeps that route cached.

**Test.** `undone_deletions.frontend_has_seen_the_deletion`, an expected failure.
