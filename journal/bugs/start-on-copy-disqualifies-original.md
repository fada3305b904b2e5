# One start on a copy disqualified the untouched original

**Found by** an independent model-run test of the operator's procedures.

**Symptom.** Two hosts started once on old copies of their data directories, which were rightly in doubt. Back on the real directories, every replica was "older than the marker",
`declare-exact` was refused, and the volume was unavailable with three intact disks.

**Cause.** A copy has the original's disk id. Its start advanced that id's marker and witnesses, although it acknowledged nothing for the original's replicas.

**Fix.** A start that takes its directory for a copy publishes its positions under a new *alias*. So the original's marker and witnesses stay as they were, and the copy's new replicas
get their own. The copy is still checked against the evidence of all its ids, for the replicas that are old enough. `declare-exact` returns to the first id, which disqualifies the original and every other copy.

**Rejected.** Not advancing the marker while all replicas are in doubt: a learner arrives within a second, and needs one. A new id whose marker names the old one as superseded: witnesses would not
learn that, and they alone protect against the old machine after a move.

**Test.** `start_on_a_copy_disqualifies_the_original_only_if_the_copy_is_declared_exact` in `crates/qvol/tests/markers.rs`.

**Cost.** Two fields in the disk's history, with defaults, and a marker file of 512 bytes for each such start.
