# Policy changes within the limits fill etcd

**Found by** an independent model-run test of the catalog.

**Symptom.** With 2,048 tenants of long names, about 3,600 revocations within two minutes exceed etcd's default quota of 2 GiB. etcd raises `NOSPACE`, and qvol reports the store as unavailable.

**Cause.** Each change rewrites the whole policy (`agent/policy.rs`), and compaction goes by time. `store/etcd.rs` also treats every gRPC error as a dead member, so it retries a permanent one on the others.

**Open.** No fix was tried. Proposed: one key for each entry, or compaction by bytes written. Report a permanent error as such, and keep the connection.

**Test.** `policy_sizes.revocations_beside_many_tenants`, an expected failure with an eighth of the entries and a 64th of the quota.
