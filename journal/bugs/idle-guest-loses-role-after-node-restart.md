# An idle guest lost its role after its node's restart

## Found by

An independent model-run test of liveness.

## Symptom

15 s after a clean restart of its node, another client's write succeeded at once, and the running guest got EPERM.

## Cause

QEMU reconnects only for a request, and a writer without a connection counted as silent.

## Fix

The controller already asked the writer's frontend whether it is dead. The answer now also says whether it runs, and names the frontend's incarnation.
A writer with an ID keeps the role while a later incarnation sees its process.

Nothing shows the process of a TCP or `NAME@ID` client. So a frontend that stops has the config record that such a writer was still connected,
and its next incarnation vouches for it until it has reconnected.

## Tests

The first three scenarios in `absent_clients.rs`.

## Cost

A TCP guest that is killed after its node's clean restart, and before its next request, keeps the role. A client with its ID takes over at once,
and any other needs `volume handover`. A stop commits one config for each such writer. The wire changed, and the config has a new field.

Eight of the simulator's fixed seeds failed at first: they killed such a guest, and started one with a new ID. A live idle guest and a dead one
both send nothing, so no rule satisfies those seeds and this fix. In that one case their next client now has the dead guest's ID, under the same time limit.

## Rejected

By reasoning: vouching for every TCP writer after a crash too. After a power loss, each guest with new options would need a handover.

## Later

The record of a clean stop kept dead writers, and was [replaced](client-records-never-expire.md) by evidence from the client's kernel. The claim above that no rule satisfies both was wrong.
Any writer can be displaced while its node is down, and is then fenced.

An independent model-run test of the operator's tools found the same loss through an upgrade, because earlier releases saved no connections. A node without that file now takes the
half-closed connections to its listener from the kernel. Each stands for every client at its address, so after that one start a dead guest can keep the role while an idle neighbour has not reconnected.
The test is `writer_role.idle_tcp_guest_without_saved_connections`.
