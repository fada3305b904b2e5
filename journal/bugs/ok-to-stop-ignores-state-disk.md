# `ok-to-stop` approved a stop beside a failed state disk

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The device of one idle host's `state_directory` returned EIO. `ok-to-stop` approved another member's stop, and writes then blocked.

**Cause.** Its probe wrote the marker only to the page cache. The background sync failed after the reply, and silenced the replica that had just been approved.

**Fix.** The shard gets the probe only after another thread has rewritten and synced the marker. A sync on the shard's own thread was rejected: a busy root disk would stall its guests.

**Test.** `maintenance.stop_beside_failed_state_disk`, which failed before.

**Cost.** `ok-to-stop` takes one more sync on each remaining host, and up to 50 ms.
