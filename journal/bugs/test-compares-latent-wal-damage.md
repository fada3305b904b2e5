# A scenario compared replicas before the damage that it injected was found

**Found by** the simulator, when an unrelated draft shifted its timing.

**Symptom.** With other seeds, `a_write_survives_wal_damage_however_late_its_other_holder_is` ended with different replicas in 28 of 1,600 runs. Its read was always right.

**Cause.** The test was wrong. In all 28 runs one replica had block 15 as corrupt at its right version, as damage to its data in the WAL leaves it. No client reads that block, so it waits for a scrub.

**Fix.** The scenario scrubs the damaged replica, only if block 15 is corrupt there, and [first checks that nothing else differs](../review-of-four-lenient-tests.md). The final comparison is unchanged.
