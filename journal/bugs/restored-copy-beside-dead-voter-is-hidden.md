# A restored copy beside one tombstone and a dead voter cannot be recovered (open)

**Found by** an independent model-run test of deletions and restores.

**Symptom.** One host's backup is restored to undo a deletion. The second has the tombstone, and the third is dead. `recover --id` finds no such volume.

**Cause.** The survey counts a silent voter as having the tombstone.

**Done.** Status now advises `host remove` of the dead host, after which the recovery works. No fix of `recover` was tried.

**Test.** `hidden_restores.third_voter_is_dead`, an expected failure.
