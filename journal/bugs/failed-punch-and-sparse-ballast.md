# A failed punch leaked its space, and a copied ballast held none

**Found by** an independent model-run test of the storage engine, by reading.

**Symptom.** Discarded blocks stayed allocated for good after one I/O error. After a copy that made `ballast` sparse, releasing it freed nothing.

**Cause.** A punch that failed dropped its ranges. A start checked only the ballast's length.

**Fix.** A replica's punches are repeated until they have failed for 10 s, as other requests are. Each start that has room allocates the ballast again.

**Tests.** `punches::punches_that_fail_briefly_leak_no_space`, and the regression case `space.sparse_ballast`.

**Cost.** One `fallocate` at each start.
