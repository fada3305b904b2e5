# A retained replica on a lost disk blocked the disk's removal

**Found by** two independent model-run tests of the operator's tools.

**Symptom.** A volume has a corrupt block on two hosts, and the third host's disk is gone. After its replacement, `disk remove`, `host remove` and `ok-to-stop` refused that host until the block was overwritten.

**Cause.** Those commands refuse while a replica is retained: a disk that does not open may still have the only intact copy. Only the operator knows that it is gone, and could not say so.

**Fix.** `disk remove` and `host remove` take `--discard-last-copies`, which status names. It never covers a retained replica that answers. `ok-to-stop` ignores one on a removed disk.

**Rejected.** Dropping the replica from the config with its disk. `disk add` can bring the disk back, and a restored disk table can show the removal of another disk in that slot. So status reports it, and the host's drain waits, until the block is overwritten or the host removed.

**Tests.** `lost_retained_replicas.removal_of_lost_disk` and `.removal_of_lost_host`; in `qvol-admin`, `host_removal_does_not_discard_a_retained_replica_that_answers`.
