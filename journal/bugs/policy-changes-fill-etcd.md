# Policy changes within the limits fill etcd

**Found by** an independent model-run test of the catalog.

**Symptom.** With 2,048 tenants of long names, about 3,600 revocations within two minutes exceed etcd's default quota of 2 GiB. etcd raises `NOSPACE`, and qvol reports the store as unavailable.

**Cause.** Each change rewrites the whole policy (`agent/policy.rs`), and compaction went by time.

**Fix.** The policy's token counts the bytes written since a revision. Past 4 MiB and 64 policies, the next writer compacts to that revision, so etcd keeps about 128 policies, whichever nodes write.
Release 0.3.0 only compares the token's text, so the format version stays.

**Rejected,** by reasoning. With one key for each entry, a node of 0.3.0 would decide on a policy that lacks those entries. The reconciler's passes are seconds apart, and it may be down.

**Cost.** In such a run the history can be shorter than a poll interval. A node that misses a volume's change then reads the whole catalog. A shared etcd, which qvol never compacts, can still fill.

**Tests.** `policy_sizes.revocations_beside_many_tenants`, with an eighth of the entries and a 64th of the quota, and `policy_changes_on_many_nodes_compact_their_own_history`.
`policy_at_all_its_limits_fits_in_one_transaction` checks the size of a single change.
