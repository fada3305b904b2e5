# One unrepairable block stopped a rebuild while the controller kept moving

**Found by** an independent model-run test of liveness.

**Symptom.** A block was corrupt on both survivors, and the controller moved every 40 s. The learner had copied nothing after 240 s.

**Cause.** A learner waits 60 s for a repair. That timer lived in its `Resync`, which each takeover or skip drops.

**Fix.** The timer, and the choice of source, now live in the replica.

**Test.** `a_learners_wait_for_a_repair_outlives_the_controller`, in the simulator.

**Cost.** None.
