# A rebuild of over 60 s restarted without end

**Found by** an independent model-run test of liveness.

**Symptom.** Beside a heavy guest, with 1% packet loss or short pauses on the target, the learner was removed every 60 s and started again from zero.

**Cause.** Skips less than 10 s apart form one absence, and a learner is never complete, so it counted as absent however well its copy advanced.

**Fix.** Reports count resync chunks, and a new chunk ends a learner's absence. The cursor also survives a skip when the last chunks held no data; before, each skip repeated that scan.

**Test.** `a_learner_that_is_often_absent_is_kept_while_its_copy_advances`, in the simulator.

**Cost.** A wire change. A learner that advances and never catches up stays until its guest slows down, where it used to give way to another host after 60 s.
