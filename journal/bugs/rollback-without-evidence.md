# A rollback that leaves no evidence serves old data (open)

**Found by** the design of the marker. An independent model-run test showed it on real processes, and argued that it has no fix. This is a second reading of that argument.

**Symptom.** B acknowledges a write with A, and is restored with its marker while A and every other witness is down. B and the stale C serve the old data.
The same follows if only B's data disk is restored in place, by less than the marker had lost in a power cut.

**The argument.** In one history B crashes in state S and A dies. In the other, B goes on, acknowledges, and is restored to S. B and C are identical in both. A majority must serve in the first, so it serves in the second.

| Attempt to refute it | Result |
|---|---|
| Other running hosts are not identical in both | True, and [fixed](rollback-misses-running-witness.md): a start asks all of them |
| Without a reboot, the page cache is not identical | True for the data disk alone, and [fixed](marker-lags-acknowledged-writes.md) |
| The wall clock has jumped | It jumps as much after a long power cut |
| The store could hold each disk's position | It must not be needed for a failover, and lags by seconds. It would be one more witness, with no guarantee |
| A surviving `qvol attach` has seen the acknowledgement | True, but a frontend's certificate must not be able to disqualify a replica. It could refuse to serve its own guest; not built |
| A counter in a TPM, or a hypervisor's generation id | Outside the snapshot, so it would work, but only on machines that have one. Not built |
| Sync the marker beside the WAL | A marker ahead of the WAL is then also an ordinary torn batch. It has to follow the WAL's sync, which doubles a write's disk latency |

So the argument holds once every process that saw the later state is down or silent.

**The holder's copy.** If A crashed within 50 ms of the write, its tail entry looks unacknowledged, and is dropped. Keeping the replica would keep one after most power cuts under load.
Writing dropped entries to a file is possible, but no alert could say when they matter, and guests' data would outlive its volume. Not built.

**Test.** The regression case `rollbacks.rollback_while_holder_crashes.machine`, expected to fail.
