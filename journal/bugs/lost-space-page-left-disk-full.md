# A damaged page of `space` left a nearly empty disk full for good

**Found by** an independent model-run test of the storage engine.

**Symptom.** A disk that had once crashed while it was full held 18 MiB, and had no free byte after a page of summaries was damaged.

**Cause.** All blocks of a lost section count as used. The collector held those that it freed until the next checkpoint, whose write-back needed free blocks.

**Fix.** The write-back may use swept blocks at once, since its checkpoint also stores the sweep. Only the WAL must not name them earlier, so no payload is staged until then.

**Cost.** During a sweep, large writes go through the WAL.

**Test.** `leaks::write_back_without_a_free_block_uses_those_that_the_collection_frees` in `qvol-storage`.
