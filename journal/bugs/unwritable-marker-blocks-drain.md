# The drain of a host with an unwritable marker moved nothing

**Found by** an independent model-run test of the operator's tools.

**Symptom.** No replica moved in 90 s, the intent had no error, and `qvol_disk_unavailable` was 0.

**Cause.** Such a shard answers nothing, but the host's status called it running. So the drain waited for the host to store its flag.

**Fix.** The shard counts as hung, which drains, `recover`, the volumes' states and the alert already handle.

**Test.** `drains.host_with_failed_state_disk`, which failed before.

**Cost.** None.
