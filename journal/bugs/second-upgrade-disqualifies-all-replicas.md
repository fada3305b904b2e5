# An upgrade that was undone and repeated disqualified every replica

**Found by** an independent model-run test of the operator's procedures.

**Symptom.** All hosts were restored from cold backups of 0.1.0, served guests, and were upgraded again. Every replica was lost, and each volume needed `recover`.

**Cause.** The first upgrade's markers named a start that the directories lacked, and that verdict cannot be overruled.

**Fix.** If 0.1.0 has started on the directory after the marker's start, the replicas are `Copied` and not lost. Status then names `qvol host declare-exact`, which restores them all.

**Rejected.** No doubt at all: one host cannot tell this from its own restore alone, which did lose writes. The config's event times could, but then safety would depend on other hosts' clocks.

**Test.** `second_upgrade_after_an_undone_one_can_be_declared_exact` in `crates/qvol/tests/markers.rs`.

**Cost.** None. The volumes still wait for the operator, unless the markers were deleted when the upgrade was undone, as the changelog says.
