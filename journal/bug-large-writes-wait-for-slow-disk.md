# Large writes wait over 10 s for a slow disk in the only majority (open)

**Found by** the audit on separate machines. An independent model-run test of the documented limits repeated it.

**Symptom.** On a disk of 100 operations a second, writes of 1 MiB at depth 16 wait 19 s with two such volumes, and up to 38 s with six.

**Cause.** The volumes get about 2 MiB/s together, although the device takes 15 to 27 MiB/s in bursts. By reading: the write-back of other guests' scattered blocks takes
such a disk about a minute, and `WalCredit` spreads the WAL's free space over that time. A staged payload counts in full, although it takes no space in the WAL.

**Tried.** Larger steps of credit (`STEP_DIVISOR` 96, `FREE_STEP_DIVISOR` 24) cut the wait from 19 s to 12 s in a run of 40 s, but only to 15 s in one of 150 s.
They spend the WAL's free space sooner and still miss 10 s, so they were not kept.

**Left to try.** Leave staged payloads out of the credit. That also changes the bounds on the write-back and on memory, and does not help a block that is overwritten again
before a side is free.

**Test.** The case `stalls.slow_disk_in_only_majority.all_writers`, an expected failure. So is the simulator's
`a_slow_majority_serves_45_volumes_at_depth_128_within_10_s`, where 4 KiB writes wait 24 s.

Three variations of `stalls.slow_disk_in_only_majority.light_writers`, with six large writers at depth 8, did not delay the small writers by more than 2.8 s, in one run each:
small writers at depth 16, a restart of the slow host, and a fault of 180 s. None was added as a case.
