# The first clone of a fragmented snapshot is slow

**Found by** an independent model-run test of the size limits.

**Symptom.** Cloning a snapshot of 20,000 scattered blocks (78 MiB) took 41 to 65 s, and moving its volume about 2 s.

**Cause.** At each hole, `shard/images/fetch.rs` asked for the extents of the whole rest, got up to 4,096, and used one. Each extent also takes a request, and only 8 were in flight, however short.

**Fix.** The fetch [keeps the extents](../images.md#several-chunks-in-flight). That clone then took 3.7 s on a busy machine, limited by the CPU. Up to 32 reads of at most 64 KiB are now in flight, which are no more bytes than before.

| 3,000 scattered blocks, simulated round trips of 3 ms | Seconds |
|---|---|
| 8 in flight | 2.9 |
| 8, each reserving only its own bytes at the throttle | 2.9 |
| **32** | **1.0** |
| 32, with that reservation | 0.85 |
| 128, with that reservation | 0.6 |

**Cost.** The parent's guest can wait behind 32 small reads instead of 8. That is why 128 was not chosen.

**Test.** `a_fragmented_snapshot_is_read_with_many_requests_in_flight` in the simulator.
