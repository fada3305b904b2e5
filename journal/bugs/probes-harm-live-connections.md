# Probes dropped a write before NBD_CMD_DISC, and closed live connections

## Found by

An independent model-run test of the clients and connectors, and one of the documented limits.

## Symptom

A client with a second, idle connection sent a write and NBD_CMD_DISC, and closed. The write was dropped. Beside four loops of `nbdinfo`, a writer's
connection was closed.

## Cause

Every handshake required a new probe, also during one, and a reply has only four probe bytes. A failed probe dropped writes even if nothing newer existed.

## Fix

The frontend now requires the probes that protect a newer write. One that only follows a handshake passes on NBD_CMD_DISC, is not extended by
later handshakes, and takes at most one byte of a reply.

## Tests

`write_before_a_disconnect_takes_effect_beside_a_later_idle_connection`, and `a_write_outlasts_any_number_of_handshakes_during_its_probe`. The latter replaces
a test that required the fifth probe to close the connection.

## Cost

None.
