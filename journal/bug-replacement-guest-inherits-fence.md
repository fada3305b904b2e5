# A replacement guest inherits the fence of a connected predecessor

Open. A third independent model-run test of the clients found it, and 63c5d30 does not have it. The cause is from reading.

`writer_role/migration.rs` cannot tell a cold start from a migration's target. `volume handover --client` lifts the fence.

Left to try: a client that writes while the fenced source stays active is no pre-copy target.

Cases in `ordinary_clients`: `successor_starts_beside_fenced_guest`.
