# A rack that was drained and stopped was reported as down

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Status advised checking the rack's power.

**Cause.** The rule for a whole rack lacked the exemption that a drained host has.

**Fix.** A rack is a problem only if one of its hosts is.

**Test.** `rack_that_was_drained_and_stopped_is_no_problem` in qvol-admin.

**Cost.** None.
