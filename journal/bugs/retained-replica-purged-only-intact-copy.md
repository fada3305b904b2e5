# A retained replica purged the only intact copy of a block

**Found by** an independent model-run test of the core.

**Symptom.** A host was away until it was replaced, and its replica was retained for a block that the others had corrupt. The volume was reverted, and the snapshot deleted.
When the host returned, the block failed with EIO for good. After `volume recover` from that replica, a later snapshot was listed as complete, and held an undone write.

**Cause.** The config forgot a dead range once the members had purged it. A retained replica adopts whichever config first tells it of its retention, and derives its layers from that.
Its undone versions were then live, and replaced the real ones.

**Fix.** The config forgets no range while it retains a replica.

Two alternatives failed on reading. A replica that keeps its own layers would apply its tail across cuts and reverts that it has missed. One that does not adopt the config
does not know that it is retained, so its host's drain would end too early.

**Cost.** While a replica is retained, reverts to different snapshots count towards the limit of 64 unpurged reverts. A controller of an earlier release still forgets the range.

**Test.** The scenario `snapshots::counterexamples::forget_range_of_absent_retained`.
