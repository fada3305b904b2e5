# Frequent snapshot commands starved reads on slow disks

**Found by** an independent model-run test of snapshots.

**Symptom.** With 10 ms for each disk operation and 7 or more snapshot commands a second, 16 reads of 1 MiB took 22 to 35 s.

**Cause.** A read was repeated if the snapshot sequence had changed while it was queued or running.

**Fix.** Only a revert outdates a read, at the replica and at the controller. The storage evaluates a query under one set of layers, and refuses a cut that is gone.
Resyncs, repairs and comparisons still need equal sequences, because they store or compare the versions of each layer.

**Test.** `reads_during_commands.large_reads_on_slow_disks`.
