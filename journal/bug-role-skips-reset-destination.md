# The role did not follow a migration to a reset destination

**Found by** an independent model-run test of 7ca41ba.

**Symptom.** The destination's TCP connection is reset, or times out, during the migration. After the source's exit the volume has
no writer. A client with another ID writes, and the unfenced guest overwrites that block. 4 of 4 runs, also on ba1a997.

**Cause.** `find_migration_target` ignored the lost targets.

**Fix.** A frontend remembers how the last TCP connection of a client with an ID ended (`closed_clients.rs`), and answers the controller's existing
question with that. A target that was reset or timed out in the last 60 s is the last candidate for the role. One that sent a FIN has exited.

**Tests.** `reset_destinations.role_follows_migration_to_reset_destination`.
