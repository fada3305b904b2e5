# After a rollback, the only holder of a write dropped it

**Found by** the design of [late rollbacks](../late-rollbacks.md), which listed both cases as limits. An independent model-run test showed the first on real processes.

**Symptom.** B was rolled back with its marker, and continued with the stale C. A returned with the only copy of an acknowledged write, and dropped it with no alert, if

1. A had crashed within about 1 s of that write, or
2. A and then two more voters had been replaced while absent, and the history had been pruned.

**Cause.** 1: what A had witnessed of B was saved only once a second. 2: the config keeps the epoch archives of two removed voters, and "cannot be compared" counted as "agrees".

**Fix.** 1: a host whose controllers have committed writes saves its witness positions at each tick of 50 ms. 2: the config lists the ids of up to 128 voters whose archives it dropped.
Such a replica is kept as diverged if the history no longer reaches its commits.

**Tests.** `a_write_that_only_a_tail_holds_is_kept_if_its_controller_ran_100_ms_longer` and `a_replaced_holder_is_kept_after_two_more_absent_voters_were_replaced`, in the simulator.

**Cost.** Up to 20 more small WAL records a second for each peer of a writing guest, and a config field with a default. Case 2 can keep a replica that has nothing to add.

**What remains.** A crash within 50 ms of the first write that the rollback loses; see [the rollbacks that nothing shows](rollback-without-evidence.md).
