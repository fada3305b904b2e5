# The role ends if the source exits right after its destination's reset

**Found by** an independent model-run test of [the fix that tells a FIN from a reset](role-skips-reset-destination.md).

**Symptom.** Another client writes, and the unfenced guest overwrites that block: 2 of 3 runs, and 0 of 6 with a delay of 0.3 s or 1 s before the exit.

**Probable cause.** Only a target that is known to be reset gets the role, and the frontend's answer has not arrived.

**Open.** A wait for that answer was not tried.

**Test.** `close_classification.source_exits_right_after_reset`, an expected failure.
