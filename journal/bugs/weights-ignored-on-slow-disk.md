# Weights did not divide a slow disk's large writes

**Found by** the simulator's `weights_divide_a_saturated_disk`, when the mapped layout became the default. The ratio was 1.06 instead of 3.

**Cause.** Weights apply in the shard's queue. The engine accepted up to a window of staged data, 4 MiB, which held all requests of both guests. So that queue was always empty.

**Fix.** The pending staged data has its own limit, which a staged write of 20 ms halves. The ratio is within 10% of 3.

**Also changed.** `light_guests_are_isolated_while_a_host_fails_and_resyncs` took 4 MiB of resync within 1.5 s as its proof that a resync ran. That amount depends on how much the guests overwrite first.
On three seeds, the sparse layout had copied 11 to 22 MiB by then, and the mapped one 3 to 4 MiB. Both had finished all but one or two of their resyncs (6 or 7 of 7 or 8, against 5 of 6), and the mapped one slowed the large writers less.
The test now checks the latencies and the finished resyncs at 1.5 s, and the latencies and the 4 MiB at 2.5 s. A single longer period would dilute the p99.
