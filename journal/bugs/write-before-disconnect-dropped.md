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

**Second fix.** After 5,000 scattered writes, a write into a merged gap was still dropped. `foreign_blocks.rs` now keeps a sparse bitmap for each TCP connection, of the blocks
that others have written since its proof. A conflict needs both an extent and a bit. `write_before_disconnect_between_scattered_writes.many` failed before.
It costs up to 32,768 pages of 64 bytes in B-trees for each such volume, and up to 16 insertions for each write, which were not timed.

**Still open.** Beyond those bounds the extents decide: `write_before_disconnect_on_large_volume`. No bounded history can be exact, since that takes 32 MiB for each connection and TiB.
Not tried: asking the replicas for the blocks' versions, which changes the wire. Dropping a write that nobody acknowledged is the safe side.
