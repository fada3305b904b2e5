# `recover` from a copy with unnoticed damage left the volume unavailable

**Found by** an independent model-run test of the storage engine. One bit of the survivor's table was bad, and nothing had read it. The first learner's copy
did, the only voter went into doubt, and `recover` failed after 69 s.

**Cause.** Both engines began the salvage only for a replica that was known to be damaged. A recovery's copy is the first full read of its source, so that is when latent damage shows.

**Fix.** Every recovery salvages its source until the volume has three voters. The sector's 32 blocks are corrupt, and the others are served. The blocks past
the volume's end are zeroed for every source too, since no client could overwrite them. It costs nothing.

**Test.** `recovery.recover_from_unnoticed_bad_table`, whose two variants fail without the fix.
