# A conditional fence stayed conditional if its source sent no NBD_CMD_DISC

**Found by** an independent model-run test of 7ca41ba.

**Symptom.** The destination connects and is reset during a partition. The fenced source migrates after it, and is killed, or exits
after its node's restart. The destination gets the role during the successor's migration. 2 of 2 runs each, also on ba1a997.

**Cause.** `plan_inherited_fences` saw the live source, but considered only connected targets.

**Fix.** The frontend [tells a FIN from a reset](role-skips-reset-destination.md), and `plan_inherited_fences` also considers the targets that were reset.

**Tests.** `reset_destinations.source_ends_without_disconnect`.
