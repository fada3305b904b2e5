# A second start at a killed TCP source's address writes beside the migrated guest

**Open.** Found by an independent model-run test of the clients.

**Symptom.** A TCP source is killed after the switchover, and the guest only reads. The source's options start again on its host, and write. The migrated guest then writes too, with memory that lacks that write.

**Cause.** The start has the holder's name and address, so it counts as the source's reconnection.

**No fix is possible in the server.** A source that loses its connection during the transfer sends the same: a handshake and a write, beside a destination that has read. That destination's first write must succeed,
as `migration_faults.guest_survives.connected.reset.tcp` asserts. Refusing the handshake stops that source, and fencing the destination loses the guest's memory at the switchover.

**Not built.** The source's hook `release` could end its record, if libvirt gives the reason `migrated`. It does not run after a host's crash, which is what leads to an autostart.
And one written disk refuses the whole second start.

**Test.** `migration_faults.second_start_at_killed_sources_address`, an expected failure.
