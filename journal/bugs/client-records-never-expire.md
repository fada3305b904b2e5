# The record of a client that ended unseen never expired

**Found by** a third independent model-run test of the clients. 63c5d30 does not have it.

**Symptom.** A dead TCP writer kept the role after its node's clean restart. A dead reader, or a guest that died with its `qvol attach`, made a delete need `--force`.

**Cause.** A frontend vouched without evidence for each TCP writer that was connected at its clean stop. Only a client's own frontend removed its record.

**Fix.** An idle QEMU keeps its closed socket until its next request, and its exit closes it. So the restarted node looks for the old connection: in FIN-WAIT-2 in its own kernel for a minute,
and then with the SYN that it already sent to reset lost connections. A socket filter drops the answering ACK, so that no reset follows, and the count of drops is the answer.
The record of a clean stop is gone, and a crash is covered too.

A frontend that stops removes its readers without an ID. The controller also asks its own node, whose proof counts for QEMU: only the kernel's NBD client keeps a dead process's socket.

**Tests.** `a_tcp_guest_that_dies_before_it_reconnects_is_displaced`, `a_frontend_that_stops_leaves_no_record_of_a_plain_reader`, and the cases `idle_tcp_guest_outlasts_old_connection_in_kernel`,
`idle_tcp_guest_after_node_crash.other_identity`, `tcp_writer_dies_during_node_restart`, `guest_killed_with_its_frontend` and `delete_after_*`. The simulator's next writer again has a new ID.

**Cost.** One SYN a second for each idle TCP guest after a restart, for up to three hours. An idle guest behind a proxy,
with `NAME@ID` on a Unix socket, or whose node was down for over a minute has no such evidence. It counts as unconnected, and is fenced if another client writes.
A QEMU with `NAME@ID` [has since got it](idle-unpinned-guest-loses-role.md).

**Rejected.** Dropping a reader's record whenever its socket is gone: a guest that waits to reconnect, or whose keepalive has failed, has no socket either, and a delete would destroy its volume.
So only a FIN that the running node sees counts.

**Still open.** `ordinary_clients.delete_after_tcp_reader_died_with_its_node`. A refusal that `--force` overrides is the safe side of that.
