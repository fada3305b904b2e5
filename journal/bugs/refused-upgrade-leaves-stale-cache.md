# A refused upgrade left a cache that hid the earlier build's later saves

**Found by** an independent model-run test of the operator's tools, by reading.

**Symptom.** The new build saved its cache and refused the data directory. The earlier build then ran on. The next upgrade loaded the older catalog.

**Cause.** [`catalog.4`](refused-downgrade-erases-cache.md) was preferred to every file of version 2 or 3.

**Fix.** It is preferred only to one that lists no volume. A refused earlier build saved none in 16 of 16 starts beside running peers, half of them with the store.

**Test.** `later_save_with_volumes_by_an_earlier_program_is_loaded`. CI lacks the builds for the whole sequence.
