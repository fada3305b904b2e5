# A recovered clone lacked its image, and the last copy could be removed

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Two voters of a clone were lost during a move. `volume recover` took the learner, which was still copying the image, and said "Start its guest". Reads failed with EIO.
`host remove` then banned the only whole copy of the image.

**Cause.** Neither the choice of the survivor, nor the wait for its voters, nor the checks of a removal knew of images. A holder that is no member counted as empty.

**Fix.** Of equally complete copies, `recover` takes one with the image. It waits until the voters have the image, and says so if none does.
`host remove` and `disk remove` refuse a holder, or a silent host or disk, while no other disk reports a whole copy of a clone's image.
`ok-to-stop` is unchanged: the stop only postpones the copy.

**Cost.** A clone whose image is lost everywhere blocks the removal of dead hosts until it is deleted.

**Test.** `last_image_copies.recovery_while_a_learner_copies_the_image`.
