# A write before NBD_CMD_DISC was dropped beside a second connection (fixed in part)

**Found by** an independent model-run test of the clients.

**Symptom.** A TCP client sent a write and `NBD_CMD_DISC`, and closed without the reply. The write was dropped if another connection had written nearby blocks over 1,024 writes earlier.

**Cause.** A closed socket cannot be probed, so its write starts only if no other connection has written its blocks. Evicted writes were known only by region.

**Fix.** `evicted_writes.rs` keeps 4,096 exact extents. Beyond that it merges the neighbours that misattribute the fewest blocks, so a sequential writer never seems to cover
a block that it has not written. No merge crosses a former region's boundary, or an old sequential fill would get the sequence of a recent write at its end.

**Tests.** `ordinary_clients.write_before_disconnect_beside_second_connection.adjacent_writes` and `write_before_disconnect_between_scattered_writes.control` failed before the fix.
Two unit tests of the clean ranges expect exactly one probe, and their writes no longer caused any. They now write enough to merge extents, with the same assertions.
Both fail without clean ranges.

**Cost.** Only for a volume with several connections on one node: up to 4,096 extents of 40 bytes in a B-tree. In a loop on a busy machine, recording a write took 0.8 µs
if random and 0.3 µs if sequential, against 0.01 µs.

**Still open.** A write into a merged gap is dropped, and so is one to a merged extent that another connection has since written in part: `write_before_disconnect_between_scattered_writes.many`.
Only a history of every block could tell that from a late write, at 32 MiB for each connection and TiB. Dropping a write that nobody acknowledged is the safe side.
