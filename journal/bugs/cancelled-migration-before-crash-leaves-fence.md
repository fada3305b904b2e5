# A cancelled migration left a fence if its source was killed within 60 s

**Found by** an independent model-run test of 7ca41ba.

**Symptom.** The guest restarts elsewhere, and migrates to the first destination's address. It gets EPERM there if its source stays
connected. 2 of 2 runs. A regression of 7ca41ba.

**Cause.** `fence_lost_targets` could not tell an exit from a reset.

**Fix.** The frontend [tells a FIN from a reset](role-skips-reset-destination.md), and a target that sent a FIN gets no fence.

**Tests.** `reset_destinations.migration_is_retried_after_guest_crash`.
