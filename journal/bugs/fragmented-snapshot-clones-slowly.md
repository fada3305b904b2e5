# The first clone of a fragmented snapshot is slow

**Found by** an independent model-run test of the size limits.

**Symptom.** On a busy machine, cloning a snapshot of 20,000 scattered blocks (78 MiB) took 19.5 s, and moving its volume 2.8 s. With 24,000 blocks, another run took 8 s and 2.4 s. 011c162 took 41 to 65 s for 20,000.

**Cause,** from reading. At each hole, `shard/images/fetch.rs` asks for the extents of the whole rest, gets up to 4,096, and uses one.

**Open.** No fix was tried. Proposed: keep the extents, or scan as a resync does.

**Test.** None, because the time varies too much with the load, and nothing promises a rate. To show it, write 4 KiB at each of a volume's first 20,000 MiB offsets, snapshot it as `disk/golden`, and time `qvol volume clone disk/golden vm`.
