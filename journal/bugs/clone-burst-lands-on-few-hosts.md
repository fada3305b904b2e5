# A burst of clones lands on a few hosts

**Found by** an independent model-run test on 496 machines, and reproduced on one.

**Symptom.** Of 24 hosts with the image, three have 5% less provisioned than the others. They get 75% of the replicas of 160 clones.

**Cause.** The best of 16 samples by free share wins (`placement.rs`). A small clone hardly changes a host's share, so the same hosts keep winning.

**Open.** No fix was tried. Proposed: take two samples, or cap a host at twice its share of a batch.

**Test.** `clone_bursts.burst_beside_emptier_hosts`, an expected failure.
