# Volumes without a majority block a healthy volume's large requests

**Found by** an independent model-run test of the size limits.

**Symptom.** 1,200 volumes without a majority each have 128 reads of 28 KiB queued on one node. A read of 1 MiB from a healthy volume there has no answer after 60 s. With 100 such volumes it is answered.

**Cause.** `clients/budget.rs` admits requests of up to 32 KiB to the reserve without checking that their volume answers, and never evicts them.

**Open.** No fix was tried. Proposed: admit only the requests of volumes that answer to the reserve, or cap the blocked volumes' total.

**Test.** `dense_hosts.healthy_volume_beside_blocked_ones`, an expected failure.
