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

**Hangs.** A read that outlasts the next probe counts as a failure, as does EPERM from the open.

**Tried and undone again.** No read shows a device that fails only its writes, so e55781b0 saved the node record and the marker every 5 minutes, since a failed write [no longer causes doubt](../failed-writes-mean-absence.md).
An independent model-run review then failed the writes of two idle devices for 270 s. The probe's write aborted ext4's journal, and the volume stayed unavailable after the outage, with no client involved.
Hosts that start together also probe together. A device that fails only its writes still has its data, so the earlier warning is not worth an outage. `ok-to-stop` and the next write find it.

**A read can write too.** Without the probe's write, the same outage still aborted both journals, 305 s after the nodes' start. The scrubber's first pass had updated an access time,
and ext4 committed that 5 s later. The engine now opens its files with `O_NOATIME`.

**Tests.** `status.failed_idle_disk` fails without the fix. `idle_disks.write_outage_of_two_disks` failed with the first probe, and `long_write_outage_of_two_devices` with the second.
`status.idle_disk_with_failed_writes`, `fleet_status.hung_idle_disk` and `fleet_status.idle_device_fails_only_writes` cover the rest.

**Cost.** Two threads for each node, and one read of each idle disk every 10 s.
