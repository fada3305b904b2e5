# A copy's start without markers disqualifies the original

**Found by** an independent model-run test of ecbbe33, which introduced it.

**Symptom.** A host is copied, and the copy's first start reaches no peer. Its markers are removed, and it starts with the network. The move is abandoned.
The untouched original's replicas are lost, and `declare-exact` is refused. With another host down, reads time out, which breaks BR4.
4 of 4 runs on 54b3182, 0 of 2 on f45c41b, and 0 of 4 without the isolated start.

**Cause.** Without a marker, `shard/startup.rs` publishes the previous boot although it served nothing, as it does [with one](unserved-boot-disqualifies-original.md).

**Suggested fix.** Store `has_served` with the boot, and publish the last boot that served. That changes the node record.

**No fix was tried.** ecbbe33 stays, because [its old bug](machine-revert-after-lost-marker.md) lost a write.

**Test.** `former_positions.original_starts_after_abandoned_move.markers_removed`, an expected failure.

**Closed** by [cohorts](../cohorts.md), which replaced these mechanisms.
