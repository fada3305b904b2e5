# Replacing 2,000 replicas at once hangs the target's disk

**Found by** an independent model-run test of the size limits.

**Symptom.** The target's shard takes a whole core, and status calls its disk unavailable. No volume is rebuilt after 60 s, and another volume's write waits as long. With 200 clones all are rebuilt.

**Cause.** For each `CreateReplica`, `get_missing_bytes` in `shard/space.rs` visits all replicas, and hashes each learner's image id. All controllers ask at once and repeat, and the gateway forwards each repeat.

**Fix.** A shard keeps running totals of its reservations and images. The gateway forwards a repeat only after the time that the queued calls need, and a dense host starts 512 replacements a second. See [dense hosts](../dense-hosts.md).

**Test.** `failover_and_replacement_onto_one_disk_have_a_flat_cost` in `qvol-core`.
