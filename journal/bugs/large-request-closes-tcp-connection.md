# A large request closed a live TCP connection beside a second one

**Found by** a third independent model-run test of the clients. The fix for late TCP writes caused it, so 63c5d30 does not have it.

**Symptom.** One connection of a client wrote small blocks, and the other's WRITE_ZEROES closed its connection. A write just before `NBD_CMD_DISC` was dropped.

**Cause.** `recent_writes.rs` knew 1,024 writes, and took any older one of another connection to cover every block. So each piece of a large request needed a
new probe after 512 foreign writes. A connection has four probe bytes until its next reply, and a closed one has none.

**Fix.** Two parts, both bounded:

- Evicted writes are kept by region, in at most 1,024 regions.
- Scattered writes soon touch every region, so a request in progress also has a *clean range*, from its next piece to the first foreign write after it.
  Evictions shorten it, and it is exact. A request therefore needs one probe, plus one for each real overlap.

A test of that fix closed connections in two more ways. Another connection's many TRIMs displaced the clean range, so a connection now displaces its own first.
And five WRITE_ZEROES in progress each took a probe before any reply, so a TCP connection now runs those of over 1 MiB with NO_HOLE one at a time.

The cost is that lost parallelism, which was not measured, and up to 40 KiB for each volume with several connections on one node.

**Tests.** `ordinary_clients.write_zeroes_beside_second_connection.tcp` and `write_before_disconnect_beside_second_connection.other_writes` fail without the fix.
So does `late_writes.write_zeroes_beside_other_connections`. The unit tests of `recent_writes.rs` compare it with a full history, and count the probes.

[Extents have since replaced the regions](write-before-disconnect-dropped.md).
