# The role did not follow a migration to a reset destination

**Found by** an independent model-run test of 7ca41ba.

**Symptom.** The destination's TCP connection is reset, or times out, during the migration. After the source's exit the volume has
no writer. A client with another ID writes, and the unfenced guest overwrites that block. 4 of 4 runs, also on ba1a997.

**Cause.** `find_migration_target` ignored the lost targets.

**Fix.** A frontend remembers how the last TCP connection of a client with an ID ended (`closed_clients.rs`), and answers the controller's existing
question with that. A target that was reset or timed out in the last 60 s is the last candidate for the role. One that sent a FIN has exited.

**Cost, open.** Nothing shows the exit of a destination without a connection. It gets the role if its source leaves within 60 s, and the guest's next start
fences it: the expected failure `reset_destination_exits_before_guest_restarts`. The fix stays, because the old bug lost data.

**Also open.** The list is in the controller's memory, so a takeover loses it: the expected failure `.takeover`. By reading, the role also stays behind if the migration
lasts over 60 s after the reset, or a proxy turns the reset into a FIN.

**Tests.** `reset_destinations.role_follows_migration_to_reset_destination`, `cancelled_migration_leaves_no_record`, and the simulator's
`the_role_passes_to_a_disconnected_target_after_a_reset_and_not_after_a_fin`.
