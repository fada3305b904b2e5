# A write outage of two disks needed `recover`, and idle replicas ignored `replace_delay`

**Found by** an independent model-run test of [an earlier fix](wal-outage-damages-idle-replicas.md).

**Symptom.** Writes to two disks failed for 20 s during a guest's write, and the volume stayed unavailable. With one failed disk, an idle volume kept its replica there for 10 minutes, despite a `replace_delay` of 15 s.

**Cause.** Durable damage was the only way to have a failed disk's replicas replaced, although a failed write is repeated and loses nothing. An idle replica answers leases from memory, so it looked complete.

**Fix.**

- After 10 s, a replica that waits for the WAL is only *unwritable*. Its shard answers `Lost` instead of a report, and stores nothing. A controller with a majority replaces it.
  Otherwise it votes again after the outage, as a copy does after `declare-exact`.
- The replicas of a hung disk report a stall even if only a witness record waits. They are skipped, which counts towards `replace_delay`.
- An outage that began between a write and its write-back still caused doubt, through the write-back's own timeout. A write-back that has failed for 5 s now logs a mutation without effect, and a failing WAL restarts that timeout.

**Left.** Doubt after 10 minutes, and in the sparse layout after 10 s of failed writes of a checkpoint file with no WAL write pending. There a WAL write that succeeds restarts the timeout, so a probe would keep it from ever expiring.

**Tests.** `idle_disk_triggers.write_outage_with_trigger` (`own_write`, `write_back`) and `wal_outages.replace_delay_with_failed_disk` fail without the fix. `wal_outages.written_replica_on_failed_disk` shows that the early replacement remains.
Another independent model-run test found that a reader or a disconnect suffices, since each changes the config: `outage_readers`.
In `io_errors`, `wal_outage_damages_only_the_replicas_that_wait_for_it` asserted the bug. Its successor also bounds `DEAD_DISK_TIMEOUT` from below.

**Cost.** If two disks of a volume are dead for writes, `recover` finds a majority for 10 minutes instead of 10 s, unless their nodes are stopped.

**Found later** by an independent model-run test of this fix:

- An unwritable replica ignored the reads that a controller sends to a lost member, so its only intact copy of a block repaired nothing. It now answers them as a replica in doubt does (`unwritable_sources`).
- In the mapped layout, a failing WAL did not restart the checkpoint's timeout, so an outage that ended 1 s later for the other files caused doubt (`uneven_outages`).

Both timeouts that led to doubt [were removed later](../failed-writes-mean-absence.md).
