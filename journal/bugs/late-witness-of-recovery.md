# A witness of a recovery that started late did not protect the name

**Found by** a model's reading of the name resolution.

**Symptom.** The store missed a recovery. The old volume's hosts returned, and then a node that knew of the recovery. The plain name kept opening the old volume. It showed only once all members of that volume ran.

**Cause.** Members search for the name once, after their election. A handshake searches too, but the store's answer ends that search.

**Fix.** A host that knows the successor of a listed volume sends it to that volume's hosts once a second.

**Rejected.** A full search in each handshake would cost 0.5 s for every volume that has ever had an outage.

**Tests.** `storeless_recoveries.witness_returns_after_election` fails without the fix. The catalog's `name_reuse` also covers a witness with a replica.

**Cost.** Up to 32 messages a second from each such host. The old volume can still open in the second after the witness's start.
