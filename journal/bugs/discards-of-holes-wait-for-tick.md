# A full member made each discard of holes take 50 ms

**Found by** an independent model-run test of the core.

**Symptom.** With one full member, the median discard of holes took 45 to 52 ms at a queue depth of 1, and a read 0.2 ms. No promise is broken.

**Cause.** The controller ran `admit_writes` before it marked the round as confirmed, so the discard waited for `SLOW_TICK`. Reads, handshakes and calls check their rounds later in the same flush.

**Fix.** The controller finishes the confirmed rounds first. The discard needs the same quorum as before. The median fell from 50.1 ms to 0.5 ms.

**Tests.** `redundant_discards.latency_of_discards_of_holes` and the scenario `a_discard_of_holes_waits_for_no_tick` fail without the fix.
