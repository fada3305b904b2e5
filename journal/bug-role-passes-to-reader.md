# A guest that shuts down passes its role to a reader with its options

Open. A third independent model-run test of the clients found it, and 63c5d30 does not have it. The cause is from reading.

`writer_role/migration.rs` takes any connected client with the guest's ID for a migration's target. The restarted guest, or the reader, gets EPERM.

Left to try: mark a role that was passed on and is unused, and let any client with that ID take it without a fence.

Cases in `ordinary_clients`: `guest_restarts_beside_reader_with_its_options`.
