# The role did not follow a migration to a reset destination

**Found by** an independent model-run test of 7ca41ba.

**Symptom.** The destination's TCP connection is reset, or times out, during the migration. After the source's exit the volume has
no writer. A client with another ID writes, and the unfenced guest overwrites that block. 4 of 4 runs, also on ba1a997.

**Cause.** `find_migration_target` ignored the lost targets.

**Open.** The tests are expected failures.

**Tests.** `reset_destinations.role_follows_migration_to_reset_destination`.
