# A migrated guest's reads did not confirm its role after its source had reconnected

Found by an independent model-run test of clients and connectors.

**Symptom.** The source's node restarts, and the source reconnects after the destination's handshake. The migrated guest reads. A second
start with the same options takes the role at once, and the guest gets EPERM: 12 of 12 runs.

**Cause.** The source's new connection raises the floor above the destination's connection. A superseded connection never claims, so the role stayed provisional until the first write.

**Fix.** The read that would claim closes a superseded connection, as a write does. QEMU reconnects, resends the read, and claims. The controller's
checks are unchanged, and the client could already make that claim with a write. The cost is that the reconnection comes at the first read, and not at the first write.

**Still open.** A guest that reads only before the source's exit stays provisional, because QEMU reconnects only for a request.
`is_contradicted` does not count a superseded connection as in use either. That probably explains one run in which `qemu-img info` with a TCP guest's options ended its role. It is unchanged,
because such a connection can be one that a proxy keeps open after its client has left.

**Tests.** `reconnected_sources.second_start_beside_reading_guest`. Its variant `early_read` is an expected failure.
