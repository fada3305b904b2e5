# The role passed to a TCP source that had disconnected

Found by an independent model-run test of clients and connectors.

**Symptom.** Within `writer_timeout` of its node's restart, a source reconnects, migrates and sends NBD_CMD_DISC, and the guest shuts down. The source became the writer.
The guest's next start fenced it, and a later migration to its address got EPERM: 4 of 4 runs.

**Cause.** `find_migration_target` found the source in the last report of the node's earlier incarnation.

**Fix.** A departure marks the client's earlier connections in that frontend's other incarnations, and those do not get the role. That gives the same
result as the expiry of the report. Its other clients remain candidates, because a destination may have yet to reconnect. Fence inheritance still uses the whole report.

**Test.** `reconnected_sources.tcp_guest_returns_to_disconnected_source`.
