# A burst of clones lands on a few hosts

**Found by** an independent model-run test on 496 machines, and reproduced on one.

**Symptom.** Of 24 hosts with the image, three have 5% less provisioned than the others. They get 75% of the replicas of 160 clones.

**Cause.** The best of 16 samples by free share wins (`placement.rs`). A small clone hardly changes a host's share, so the same hosts keep winning.

**Fix.** Of one node's small replicas, a host gets at most 1.75 times its share, plus two. A node with few earlier choices takes two samples. [The options](../placement.md) have the figures.

**Cost.** An empty host catches up more slowly with volumes below a 32nd of a host.

**Tests.** `clone_bursts.burst_beside_emptier_hosts`, and in `qvol-catalog` `burst_of_small_volumes_spreads_beyond_the_emptiest_hosts` and those of `host_chooser.rs`.
