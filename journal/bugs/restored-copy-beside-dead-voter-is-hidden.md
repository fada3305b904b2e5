# A restored copy beside one tombstone and a dead voter could not be recovered

**Found by** an independent model-run test of deletions and restores.

**Symptom.** One host's backup is restored to undo a deletion. The second has the tombstone, and the third is dead. `recover --id` found no such volume.

**Cause.** The survey and the copy's host counted a silent voter as having the tombstone.

**Fix.** For `recover --id` of a copy in doubt, both count it as lacking one. An intact copy has merely missed the deletion, and is still refused. So is one that was declared exact, until `host remove` of the dead voter.

**Rejected.** Listing such a volume: each damaged replica that misses an ordinary deletion would bring it back into `volume list`.

An independent model-run test then found that the store's tombstone still refused it beside two dead voters. That check now uses the same rule.

**Tests.** `hidden_restores.third_voter_is_dead` and `undone_deletions.restored_copy_beside_two_dead_voters`.
