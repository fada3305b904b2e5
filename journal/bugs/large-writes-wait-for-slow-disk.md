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

**Once the WAL is full (open).** Those tests end while the slow host still spends its WAL's free space. A model ran longer ones in the simulator, once each:

| Load | `wal_size` | Run | Longest wait | With a restart of the slow host |
|---|---|---|---|---|
| 45 volumes, 4 KiB at depth 16 | 256MiB | 400 s | 176 s | 207 s |
| The same at depth 128 | 256MiB | 400 s | 255 s | |
| The same at depth 16 | 16MiB | 60 s | 23 s | 32 s |
| The same at depth 1 | 16MiB | 60 s | 2.2 s | 3.7 s |
| One small writer, beside six of 512 KiB at depth 8 | 256MiB | 40 s | 0.6 s; the large ones 20 s | 0.9 s; 26 s |

`isolation` has the third row as an expected failure, and the last two with a restart as passing tests. No fix was tried.

The audit's untraced wait of 11.2 s, when all volumes slowed fivefold, was not reproduced: with all disks at 200 instead of 1,000 operations a second for 10 s,
the longest wait is 6.2 s (`a_fivefold_slowdown_of_all_disks_delays_no_write_by_10_s`).

**In the mapped layout,** the simulator's scenario of 45 volumes at depth 16 with a WAL of 16 MiB passes. The other rows were not measured again.

**In 0.3.0,** the large writers of `all_writers` wait 3.4 s, and the case is an ordinary one. Depth 128 remains: 5,760 queued writes take a disk of 100 operations a second
over 10 s unless it completes six with each operation. `docs/guarantees.md` states that limit.
The waits of minutes had [another cause](slow-disk-admits-nothing-for-minutes.md), which is fixed.

The 23 s are twice the queue's 11.5 s, probably because a write waits for an earlier one of its block. Closing a slow disk's generations at 1/32 of the WAL, so that its write-back starts sooner,
gave 23 s too.
