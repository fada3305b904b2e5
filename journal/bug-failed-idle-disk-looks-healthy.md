# A failed disk looks healthy while it is idle (open)

**Found by** an independent model-run test of the operator's tools.

**Symptom.** 40 s after a file system was shut down, status had no problem, and counted its replicas as complete.

**Cause.** A disk counts as hung only while a sync is outstanding, and an idle one has none.

**Tried and undone.** In ee422a9, a shard that had made nothing durable for 20 s saved its node record. A WAL write that fails for 10 s puts every replica of the
disk in doubt, even if its batch holds no replica's data. A second test made writes to two idle disks fail for 45 s, and in 3 of 3 runs the volume then stayed
unavailable until `recover`. That is worse than a missing warning, so the probe is removed.

**Not tried.** A probe of a separate file, or the same probe now that [idle replicas outlast an outage of 10 minutes](bug-wal-outage-damages-idle-replicas.md).
A probe from `status` was rejected, because no alert would see it.

**Tests.** `status.failed_idle_disk`, expected to fail. `idle_disks.write_outage_of_two_disks` fails with the probe and passes without it.
