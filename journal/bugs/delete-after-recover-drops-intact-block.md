# The delete that `recover` advises dropped the last intact copy of a block

**Found by** two independent model-run tests, from reading, and then shown on real processes.

**Symptom.** The source of a recovery had a corrupt block, which a copy in doubt had intact. `volume delete --without-majority` of the old volume then removed that copy. A retained replica went the same way.

**Cause.** The new volume cannot repair from the old one's replicas, and nothing connected the two.

**Fix.** That delete is refused while the old volume has a copy, and a volume that descends from it by recoveries reports a corrupt block, or has no controller. The operator recovers that copy too, or overwrites the block.

The first fix needed that report of every voter. An independent model-run test passed it with one voter down, without a controller, and after a second recovery.

**Rejected.** Choosing the source by its known corrupt blocks: without a controller, mostly nothing has read them yet. The copy to the second voter reads them all.

**Left.** After `--allow-single-copy`, a delete that precedes that copy knows of no corrupt block.

**Tests.** `other_copies.source_has_corrupt_block` and `.recovered_volume_does_not_serve`.
