# A rollback of under 100 ms lost an acknowledged write

**Found by** the design of the marker, which listed it as a limit. An independent model-run test showed it on real processes.

**Symptom.** A node acknowledged a write, was killed, and had its files restored in place to the moment before. It voted, and the write was gone from all three hosts.

**Cause.** The marker followed the disk on a tick of 100 ms.

**Fix.** The shard's thread writes each new position to the marker before it sends the acknowledgements. The page cache outlives the process, so that needs no
sync. Another thread syncs the file every 2 s, as before. The file stays open, so that a shortage of descriptors stops no replica; the syncing thread notices if it was deleted.

**Rejected.** A shared mapping saves the system call, but turns an I/O error into SIGBUS. A second copy in `/run` would not block on a hung state directory, but needs
another writable directory, and a rule for two markers that differ.

**Test.** `marker_advances_before_each_write_is_acknowledged` in `crates/qvol/tests/markers.rs`.

**Cost.** One `pwrite` of 512 bytes for each WAL batch. A frozen state file system now stops that host's shard, as a hung data disk does.

**What remains.** After a power loss the marker can be 2 s old. See [the rollbacks that nothing shows](rollback-without-evidence.md).
