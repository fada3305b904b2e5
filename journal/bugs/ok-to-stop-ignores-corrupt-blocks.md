# `ok-to-stop` approved the stop of a block's only intact copy

**Found by** a model-run review of the code. It was a known issue without a test.

**Symptom.** With a block corrupt on two complete replicas, the third could be stopped. Reads of that block then waited for its return.

**Cause.** The check counted only complete replicas, and a controller's status did not say which of them know of corrupt blocks.

**Fix.** It does now. A voter without such a block may not stop if each remaining one has some. A block that is corrupt everywhere blocks no stop, because no wait would repair it.

**Cost.** A stop waits for a repair even if the two replicas' corrupt blocks differ. Corruption that no read or scrub has found stays unknown.

**Test.** `only_voter_without_corrupt_blocks_may_not_stop` in `qvol-admin`.
