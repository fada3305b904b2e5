# Damaged copies of an image did not repair each other

**Found by** an independent model-run test of earlier testers' leads.

**Symptom.** The parent was deleted, and each copy lost another leaf of its map. No copy became whole again, although each block was intact twice. A learner never got the image.

**Cause.** A damaged copy served nothing, because its holes may be lost blocks.

**Fix.** A damaged copy serves its data up to its first hole. If no source can then continue a recopy, the rest is a *merge*: the source skips its holes, and the receiver stores only data.
The content hash decides. It also decides for a suspect copy with corrupt blocks, since a lost leaf can leave a corrupt mark in a hole, for which no damaged holder vouches.

**Cost.** A merge copies the whole image. While a block is lost everywhere, merges repeat with a delay that doubles up to an hour. A holder of an earlier release serves nothing while it is damaged.

**Tests.** `last_image_copies.each_map_has_another_damaged_leaf`, and the scenario `damaged_copies_repair_each_other_if_one_has_each_block`.
