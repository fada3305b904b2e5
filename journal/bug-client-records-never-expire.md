# The record of a client that ended unseen never expires

Open. A third independent model-run test of the clients found it, and 63c5d30 does not have it. The cause is from reading.

In `writer_role/records.rs`, only a client's own frontend removes its record. A dead TCP writer keeps the role after its node's clean restart, and a dead reader
makes a delete need `--force`. The simulator's workload was eased for this, so that the next writer reuses the dead one's ID: restore it with the fix.

Left to try: a stopping frontend drops its plain readers, records expire after `reconnect-delay`, and `unfence` removes a reader.

Cases in `ordinary_clients`: `delete_after_frontend_has_stopped`, `next_guest_after_node_restart_and_killed_writer`, `delete_after_node_restart_and_killed_reader`.
