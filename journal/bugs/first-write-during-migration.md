# A restarted guest's first write fences its own destination

Found by an independent model-run test of clients and connectors. Open.

**Symptom.** The writer's host crashes. The guest restarts with the same options, and only reads the disk. A destination connects, the guest
writes, and the migration completes. The destination gets EPERM: 18 of 18 runs on ba1a997, and 6 of 6 on a0c45fb.

**Cause.** The first write displaces the dead writer, and `fence_early_targets` passes that fence to every connected possible target, with no exemption.

**A fix was tried and rejected.** With `Exemption::WriterDisconnects` there, all three variants passed. But in
`unreachable_guest_migrates_before_first_write`, on both transports, a partitioned guest then migrated and overwrote its successor's block.
The controller cannot tell that partition from `host_down`, so a condition on the time since the frontend's last report does not help.

**Not tried.** For the two variants with a reboot, the config could record that the writer's frontend has reported another boot, as `Fence::is_unseen` does.
That changes the wire format. It must also record whether the writer had a possible target before, because that one can pass the stale guest on and exit.

**Tests.** `late_first_writes.first_write_during_migration`, an expected failure except for its control, and
`late_first_writes.unreachable_guest_migrates_before_first_write`, which any fix must pass.
