# Replacing 2,000 replicas at once hangs the target's disk

**Found by** an independent model-run test of the size limits.

**Symptom.** The target's shard takes a whole core, and status calls its disk unavailable. No volume is rebuilt after 60 s, and another volume's write waits as long. With 200 clones all are rebuilt.

**Cause.** For each `CreateReplica`, `get_missing_bytes` in `shard/space.rs` visits all replicas, and hashes each learner's image id. All controllers ask at once and repeat, and the gateway forwards each repeat.

**Open.** No fix was tried. Proposed: keep running totals of the reservations, bound a disk's learners, and forward no call that is still queued.

**Test.** None, because it keeps several cores busy for minutes. To show it, run `qvol dev up --nodes 4 --set replace_delay=20s`, snapshot a volume as `base/golden`, and run
`qvol volume clone base/golden vm --count 2000 --nodes node1,node2,node3`. Then kill node3, and watch `qvol status`.
