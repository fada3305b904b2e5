# A full member makes each discard of holes take 50 ms (open)

**Found by** an independent model-run test of the core.

**Symptom.** With one full member, the median discard of holes took 45 to 52 ms at a queue depth of 1, and a read 0.2 ms. No promise is broken.

**Cause, by reading.** The controller runs `admit_writes` before `confirmations.flush` marks the round as confirmed, so the discard waits for `SLOW_TICK`.

**Fix.** None was tried.

**Test.** The expected failure `redundant_discards.latency_of_discards_of_holes`.
