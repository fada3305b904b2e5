# Volumes without a majority block a healthy volume's large requests

**Found by** an independent model-run test of the size limits.

**Symptom.** 1,200 volumes without a majority each have 128 reads of 28 KiB queued on one node. A read of 1 MiB from a healthy volume there has no answer after 60 s. With 100 such volumes it is answered.

**Cause.** `clients/budget.rs` admitted requests of up to 32 KiB to the reserve without checking that their volume answers, and never evicted them.

**Fix.** A small request enters the reserve only if its connection has had an answer in that second, and since the budget became short. An earlier answer would admit all volumes of an outage that has just begun.

**Cost.** While over 176 MiB are held, an idle connection's first request of each second takes one more round trip.

**Tests.** `dense_hosts.healthy_volume_beside_blocked_ones`, and `small_requests_enter_the_reserve_only_after_an_answer_during_the_shortage` in `budget.rs`.
