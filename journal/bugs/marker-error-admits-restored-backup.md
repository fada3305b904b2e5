# A marker that was unreadable, unwritable or gone let a restored backup vote

**Found by** an independent model-run test of data integrity.

**Symptom.** A node was backed up, acknowledged a write with one other node, and was restored. If one read of its marker gave EIO, the marker
was deleted, or `state_directory` had been read-only since the backup, it voted with the stale third replica. Reads returned the old data.

**Cause.** A read error counted as "no marker", no marker caused no doubt, and a failed save was only logged.

**Fix.**

- A read error keeps the disk unavailable, and the start is repeated every 2 s.
- The node record gets its WAL identity only once the first marker is durable. An identity without a marker therefore means that the marker
  is gone, and the replicas become `Copied`. This needs no new field, and covers data that 63c5d30 wrote. A crash during the first start,
  or during the upgrade, leaves no identity and causes no doubt.
- While the marker lacks the shard's position, the shard sends nothing but its state to its own gateway. So status still names the cause.
  The first version also held back `Lost`, so a replica on a failed disk that held the state directory too was not replaced at once.

A disk that is started on the wrong host has no marker there. Its replicas cannot vote there anyway, so they are left alone, and work again on their own host.

**Rejected.** Serving with an unwritable marker, and doubting the next start: a backup and the marker from its own clean stop look exactly like
a node that never ran since. A flag in the node record: backups of 63c5d30 lack it.

**Tests.** In `crates/qvol/tests/markers.rs`: `missing_marker_causes_doubt_until_the_directory_is_declared_exact`,
`unreadable_marker_or_cluster_id_keeps_the_disk_closed_until_it_is_read` and `node_acknowledges_nothing_while_its_marker_is_unwritable`. They replace
`missing_or_unwritable_markers_cause_no_doubt`, which asserted the bug.

**Cost.** Availability. A host whose state directory fails is out of its volumes' majorities until that is mended. A reinstalled host that keeps its data disk
needs `qvol host declare-exact`, or its replicas are rebuilt.
