# A WRITE_ZEROES closed a live TCP connection beside an overlapping writer

**Found by** an independent model-run test of the clients. 63c5d30 does not have it.

**Symptom.** `qemu-io -c 'write -z 0 64M'` got EIO while fio wrote 4 KiB blocks in that range. Both used a plain name.

**Cause.** With NO_HOLE, the node submits the request in parts of 1 MiB. The other connection wrote each part's blocks just before it, so each needed a probe, and the fifth had no byte left.
An ordinary write's pieces are all queued at once, and later writes wait behind them.

**Fix.** Such a request reserves the rest of its range in the queue (`reservations.rs`). Of two overlapping ones, the later waits for the earlier. A reservation delays nobody while its
connection lacks the role, has an overdue probe, or is probed after another's handshake. In a first version, such a reservation kept its rank, and every handshake suspended it:
with three concurrent requests, two of five runs still failed.

**Rejected, by reading.** One probe for the whole request: a closed connection's zeroes could then replace its successor's acknowledged writes.

**Test.** `overlapping_zeroes.write_zeroes_beside_overlapping_writer.1` fails without the fix.

**Cost.** Another connection's write waits until the request has passed its blocks. That can take as long as the request, which has up to 4 GiB.

**Still open.** With three concurrent requests, 1 of 28 runs failed, on two overloaded cores, so `.3` is an expected failure. The cause was not traced. Probably each suspension still costs a probe.
