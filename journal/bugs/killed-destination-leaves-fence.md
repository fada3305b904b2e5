# A killed TCP destination leaves a fence

Found by an independent model-run test of fences and migrations.

**Symptom.** A destination is killed while a fenced guest's node is partitioned. After that guest's exit and its node's
return, the next destination at that address gets EPERM if its source stays connected. A regression of cab3a93: 2 of 2
runs, against 0 of 1 on both faac96d and a0c45fb.

**Cause,** from reading the code. The conditional fence that is stored for a possible TCP target outlives a target that
is killed. `volume show` lists it, and `unfence` removes it.

**Suggested fix.** None is known. No fix was tried.

**Test.** `unrecorded_targets.killed_destination_leaves_fence`, an expected failure.
