# A start right after a kill found the old node's sockets

**Found by** [repeating the tests with late threads](../repeated-rust-tests.md). Three tests each failed once:

| Test | Symptom |
|---|---|
| `discovery::members_on_new_ports_are_found_without_the_store` | The new node exited with "another process listens there" |
| `markers::clean_stop_of_an_earlier_start_does_not_make_a_backup_exact` | The new node exited with "Address already in use" |
| `host_disk::plain_clients_still_share_the_role_after_a_restart_without_the_disk` | The test took the old listener for the new one, and its client was refused |

**Cause.** [`socket-closer`](killed-node-keeps-sockets.md) holds a killed node's sockets until it runs, and `qvol dev node kill` waited only for the node. A successor
that finds its peer port in use waits for the data directory's lock. That does not help if the port has changed, or if the directory has been replaced.

**Fix.** `qvol dev node kill` and `qvol dev down` also wait until the closer has no socket. So does `kill_nodes` of the regression cases. They do not wait for the closer's exit,
which closes files and can hang with the disk.

**Cost.** A kill takes up to one more poll of 10 ms.

**Test.** `dev::kill_returns_only_once_a_late_socket_closer_has_closed_the_sockets` fails without the fix.
