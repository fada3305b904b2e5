# A failed disk looks healthy while it is idle (partly open)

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

**Still open.** An idle disk that fails only its writes: the expected failure `status.idle_disk_with_failed_writes`. A hung one shows only once the kernel fails the read.

**Tests.** `status.failed_idle_disk` fails without the fix. `idle_disks.write_outage_of_two_disks` failed with the first probe.

**Cost.** Two threads for each node, and one read of each idle disk every 10 s.
