# Beside two full members, the third's crash blocked a volume whose controller lived

**Found by** an independent model-run test of the [aborts](crash-beside-full-member-blocks-live-controller.md).

**Symptom.** Two hosts filled up in turn under 20 writers, and the third was killed. 18 to 20 volumes served no write, and no read of the blocks in flight.

**Cause.** A quorum admits an overwrite: here the third host, and the full one that had the block. The entry then counted as accepted by both full members, so it was recovered instead of aborted.

**Fix.** The controller records which full members had not accepted an entry. It aborts a refused entry once no quorum is available without them.
The repeated write then needs their acceptance, so the aborts cannot repeat.

A write of a partial block needed [another fix](partial-write-beside-full-members-blocks-volume.md).

**Cost.** While such an entry is in flight, its controller claims progress for 2 s longer.

**Test.** The scenario `a_controller_aborts_the_entry_that_only_one_of_two_full_members_accepted`.
