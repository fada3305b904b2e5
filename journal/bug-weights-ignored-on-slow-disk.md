# Weights did not divide a slow disk's large writes

**Found by** the simulator's `weights_divide_a_saturated_disk`, when the mapped layout became the default. The ratio was 1.06 instead of 3.

**Cause.** Weights apply in the shard's queue. The engine accepted up to a window of staged data, 4 MiB, which held all requests of both guests. So that queue was always empty.

**Fix.** The pending staged data has its own limit, which a staged write of 20 ms halves. The ratio is within 10% of 3.

**Also changed.** `light_guests_are_isolated_while_a_host_fails_and_resyncs` measures for 2.5 s instead of 1.5 s after the host's return, because the controller first waits 1 s for the lost entries. Its limits are unchanged. That change still needs an independent check.
