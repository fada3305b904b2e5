# `recover` from a copy with unnoticed damage left the volume unavailable

**Found by** an independent model-run test of the storage engine. One bit of the survivor's table was bad, and nothing had read it. The first learner's copy
did, the only voter went into doubt, and `recover` failed after 69 s.

**Cause.** Both engines began the salvage only for a replica that was known to be damaged. A recovery's copy is the first full read of its source, so that is when latent damage shows.

**Fix.** Every recovery salvages its source until the volume has two voters, or three if the source has [lasting defects](salvage-ended-at-wrong-voter-count.md). The sector's 32 blocks are corrupt, and the others are served. The blocks past
the volume's end are zeroed for every source too, since no client could overwrite them. It costs nothing.

The first version salvaged every source until three voters. An independent model-run test of it then had a reverted table page served beside a second
voter with the right data, because a salvage accepts an outdated page. Ending it sooner showed that a salvage could end before its rewritten pages were on disk, which
put the source in doubt again. The end now waits for that write-back (`salvage_outlasts_the_write_back_of_its_bad_page`).

**Tests.** In `recovery`: `recover_from_unnoticed_bad_table` fails without the fix, and `old_table_after_recovery` with its first version.
