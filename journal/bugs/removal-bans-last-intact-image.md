# `host remove` banned the last intact copy of an image's block

**Found by** an independent model-run test of images, from reading, and then shown on real processes.

**Symptom.** Status reported `data_corrupt` for an image, and said to remove no host. The removal of the stopped host that had the block succeeded.

**Cause.** Any other whole copy allowed the removal, even one with corrupt blocks.

**Fix.** `host remove` and `disk remove` need another copy without corrupt blocks, unless the removed disk reports some too.

**Cost.** While every copy of a clone's image has a corrupt block, no silent host or disk can be removed. If the block is gone for good, the clone must be copied and deleted first.

**Test.** `last_image_copies.removal_of_host_with_last_intact_block`.
