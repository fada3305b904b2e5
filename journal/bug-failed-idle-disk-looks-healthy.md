# A failed disk looked healthy while it was idle

**Found by** an independent model-run test of the operator's tools.

**Symptom.** 40 s after a file system was shut down, status had no problem, and counted its replicas as complete.

**Cause.** A disk counts as hung only while a sync is outstanding, and an idle one has none.

**Fix.** A shard that has made nothing durable for 20 s saves its node record. That position is not published, so it causes no write on a peer or to the marker.
A probe from `status` was rejected, because no alert would see it.

**Test.** `status.failed_idle_disk`, which was an expected failure.

**Cost.** An idle disk gets one small write every 20 s, and the checkpoint that follows any write. A disk whose writes fail for over 10 s now loses its replicas when idle too.
