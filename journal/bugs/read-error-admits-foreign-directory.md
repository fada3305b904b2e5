# One failed read admitted another cluster's data directory

**Found by** an independent model-run test of data integrity.

**Symptom.** After one EIO on `cluster-id`, a node ran on another cluster's directory, overwrote that file, and listed the foreign volumes.

**Cause.** Any error counted as a missing file.

**Fix.** Only ENOENT, or content that does not parse, counts as missing. A device error keeps the disk unavailable, and the start is repeated. Without the file, a foreign
directory has no marker on this host, so its replicas do not vote. The same mistake overwrote the saved machine id after a failed read, and is fixed too.

**Test.** `unreadable_marker_or_cluster_id_keeps_the_disk_closed_until_it_is_read` in `crates/qvol/tests/markers.rs`.

**Cost.** A lasting read error on that one file keeps the disk closed, until the operator deletes the file.
