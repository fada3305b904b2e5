# A killed TCP reader with the guest's options leaves a fence

**Found by** an independent model-run test of [the fix that tells a FIN from a reset](role-skips-reset-destination.md).

**Symptom.** The guest restarts within 60 s of the kill, and gets EPERM when it migrates to the reader's address: 4 of 4 runs. It is a regression of that fix.

**Cause.** A process that exits with unread input sends a reset, so the reader counts as a destination that still runs. It gets the role, and the guest's next start fences it.

**Open.** No fix was tried. The earlier fix stays, because the old bug lost data.

**Test.** `close_classification.guest_restarts_after_reader_is_killed`, an expected failure.
