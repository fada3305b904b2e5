# `volume recover` of a clone gave up while its image was being copied

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After 20 s it said that writes block until a host takes a replica, although one was copying the image at the full rate. Status showed no resync.

**Cause.** A replica's progress counted only the clone's own blocks.

**Fix.** While a replica lacks its image, the image's copy is a part of its resync, in `status`, `volume show`, `volume move` and `recover`.
`recover` compares each sample with the previous one, because the sum falls when one copy ends.

**Test.** `last_image_copies.recovery_while_a_learner_copies_the_image`.
