# A requested scrub ran below `resync_min_rate` on a saturated machine

**Found by** the audit, with three clusters on one disk.

**Symptom.** 2 to 4 MiB a second, against a minimum of 16. With reads of 15 to 30 ms, the simulator gave 5.4.

**Cause.** A disk scrubbed one chunk of 256 KiB at a time, and then waited for another voter to read the same chunk.

**Fix.** A requested scrub's chunk is what the minimum rate gives in the time of its last one, up to a resync's 1 MiB. A comparison that times out resets it.

**Left.** Above about 30 ms for each read it is still below 16 MiB a second. That would take several chunks in flight.

**Test.** `a_requested_scrub_keeps_its_minimum_rate_on_disks_with_a_high_latency`, in the simulator.

**Cost.** On a busy disk, a guest's read can wait behind 1 MiB of a requested scrub.
