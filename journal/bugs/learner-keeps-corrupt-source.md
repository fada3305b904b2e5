# A learner kept a corrupt source beside an intact one

**Found by** an independent model-run test of liveness.

**Symptom.** With one survivor's block files overwritten, a rebuild ran at 1 MiB a second.

**Cause.** Each corrupt chunk waited 100 to 200 ms for its repair, and only a timeout changed the source.

**Fix.** A corrupt chunk moves the resync to the next complete source, as a timeout does.

**Test.** `a_learner_leaves_a_source_with_corrupt_blocks`, in the simulator.

**Cost.** None.
