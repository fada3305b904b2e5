# On three hosts, a clone was refused for 2 s after a holder's disk began to drain

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `volume clone` failed with "2 of the 3 known hosts qualify". Four seconds later it waited for another copy, and succeeded.

**Cause.** The retry asked for one more host. There was none, so the publication answered at once from reports up to 2 s old.

**Fix.** The retry goes on until each host has reported again.

**Cost.** A refusal for lack of holders takes 3 s longer.

**Test.** `clones.right_after_the_drain_of_a_holders_disk`.
