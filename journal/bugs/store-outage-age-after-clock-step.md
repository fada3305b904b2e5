# Status gave a store outage the wrong age

**Found by** an independent model-run test of wrong clocks.

**Symptom.** After the clock stepped by an hour, an outage of 12 s had the age 3,612 s.

**Cause.** Its start was on the clock of the node's start, and status subtracted that from the wall clock.

**Fix.** The catalog's agent adds the step when it reports its health. That costs nothing.

**Test.** `wrong_clocks.store_outage_after_correction`.
