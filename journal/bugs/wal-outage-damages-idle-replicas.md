# A short write outage put idle replicas in doubt

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Writes to two disks failed for 20 s while their volume had no client. If `ok-to-stop` ran meanwhile, or a guest wrote to a volume on other hosts, the volume stayed unavailable until `recover`.

**Cause.** Both make the disk save a node or witness record. After 10 s of failed WAL writes, each engine damaged all its replicas, whatever the batches held.
No data is lost then: the damage only has a dead disk's replicas replaced.

**Fix.** While the WAL is stalled, both engines damage only the replicas with a mutation that is not durable, and the others after 10 minutes. A witness record that is not durable
after 5 s now raises `disk_unavailable`, since the damage no longer shows that failure.

**Left.** An outage that met a write still needed `recover`, until [a later fix](wal-outage-damages-written-replicas.md).

of 20 s, which now lasts 620 s. `an_idle_disk_whose_witness_record_stalls_is_hung` in `qvol-sim` covers `disk_unavailable`.
**Tests.** `idle_disk_triggers`, and `io_errors::wal_outage_of_under_10_minutes_only_makes_the_waiting_replicas_unwritable` in `qvol-storage`. `wal_that_keeps_failing_damages_all_replicas` asserted the bug with an outage

**Cost.** A dead disk's idle replicas are replaced after 10 minutes, as a dead host's are, instead of 10 s.

An independent model-run test of the fix showed that a shorter `replace_delay` does not shorten those 10 minutes. The later fix covers that too.
