# Rebuilds from slow disks made no progress

**Found by** an independent model-run test of the core.

**Symptom.** With 16 rebuilds from disks of 16 ms a request, the learners accepted nothing after 15 s, while both sources stayed saturated.

**Cause.** Chunks grew until a source's queue took over 3 s. The target then asked again under a new token, and dropped the late answer.

**Fix.** A repeated request to a complete source keeps its token, so any answer at that cursor counts. Each timeout also halves the chunk, down to 16 KiB, and prompt answers let it grow again.

**Rejected.** A timeout that doubles: after lost messages, a resync would wait for all of it.

**Test.** `a_rebuild_advances_although_each_chunk_arrives_after_its_timeout`, in the simulator.

**Cost.** None. A resync from a quorum of stale sources gets only the smaller chunks.
