# A migration that was cancelled in a partition left an unconditional fence

**Found by** an independent model-run test of 7ca41ba.

**Symptom.** The successor's migration is cancelled while a fenced guest's node is cut off. After that guest's exit, a migration to
the same address gets EPERM. 4 of 4 runs. A regression of 7ca41ba.

**Cause.** `pass_on_fences` removed the exemption of a destination that had exited.

**Fix.** The frontend [tells a FIN from a reset](role-skips-reset-destination.md), and a target that sent a FIN keeps its exemption.

**Tests.** `reset_destinations.migration_is_retried_after_partition`.
