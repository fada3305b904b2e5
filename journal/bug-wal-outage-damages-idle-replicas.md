# A short write outage put idle replicas in doubt

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Writes to two disks failed for 20 s while their volume had no client. If `ok-to-stop` ran meanwhile, or a guest wrote to a volume on other hosts, the volume stayed unavailable until `recover`.

**Cause.** Both make the disk save a node or witness record. After 10 s of failed WAL writes, each engine damaged all its replicas, whatever the batches held.
No data is lost then: the damage only has a dead disk's replicas replaced.

**Fix.** While the WAL is stalled, both engines damage only the replicas with a mutation that is not durable, and the others after 10 minutes. A witness record that is not durable
after 5 s now raises `disk_unavailable`, since the damage no longer shows that failure.

**Left.** A longer outage of two disks, or one that meets a write or a takeover of the volume, still needs `recover`. So does a checkpoint that fails for 10 s while no WAL write is pending.
A doubt that ends with the outage would cover all three, and was not tried. The expected failure `idle_disk_triggers.write_outage_with_trigger.own_write` shows the outage that meets a write.

**Tests.** `idle_disk_triggers`, and `io_errors::wal_outage_damages_only_the_replicas_that_wait_for_it` in `qvol-storage`. `wal_that_keeps_failing_damages_all_replicas` asserted the bug with an outage
of 20 s, which now lasts 620 s.

**Cost.** A dead disk's idle replicas are replaced after 10 minutes, as a dead host's are, instead of 10 s.

An independent model-run test of the fix showed that a shorter `replace_delay` does not shorten those 10 minutes: the expected failure `wal_outages.replace_delay_with_failed_disk`.
The fix stays, because the old bug made volumes unavailable.
