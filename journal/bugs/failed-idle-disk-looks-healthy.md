# A failed disk looks healthy while it is idle

**Found by** an independent model-run test of the operator's tools.

**Symptom.** 40 s after a file system was shut down, status had no problem, and counted its replicas as complete.

**Cause.** A disk counts as hung only while a sync is outstanding, and an idle one has none.

**Tried and undone.** In ee422a9, a shard that had made nothing durable for 20 s saved its node record. A WAL write that fails for 10 s puts every replica of the
disk in doubt, even if its batch holds no replica's data. A second test made writes to two idle disks fail for 45 s, and in 3 of 3 runs the volume then stayed
unavailable until `recover`. That is worse than a missing warning, so the probe is removed.

**Fix.** While a shard is idle, another thread opens its WAL for writing and reads one block with `O_DIRECT`, every 10 s. EIO, a missing device or a read-only file system
raises `disk_unavailable`, and changes no replica.

**Rejected,** by reasoning. Even a write to a separate file changes its inode, and ext4 and XFS shut down if a write of their journal fails. That would again make
a short outage permanent. A probe from `status` would reach no alert.

**Hangs and failed writes.** A read that outlasts the next probe counts as a failure, as does EPERM from the open. No read shows a device that fails only its writes, so an idle
shard also saves its node record and its marker every 5 minutes. A failed write [no longer causes doubt](../failed-writes-mean-absence.md). The risk to the file system's journal remains,
which is why the interval is long: an outage of 30 s meets a probe one time in ten. An `fdatasync` from the probe's thread was rejected, because the engine would not see its failure.

**Tests.** `status.failed_idle_disk` fails without the fix. `idle_disks.write_outage_of_two_disks` failed with the first probe.
`status.idle_disk_with_failed_writes`, `fleet_status.hung_idle_disk` and `fleet_status.idle_device_fails_only_writes` cover the rest.

**Cost.** Two threads for each node, and one read of each idle disk every 10 s. Two small synced writes every 5 minutes.
