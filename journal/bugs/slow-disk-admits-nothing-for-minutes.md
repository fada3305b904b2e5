# A slow disk in the only majority admits no write for minutes

Found by a model that printed the rate of the simulator's slow majority over time, with overwrites instead of first writes.

**Symptom.** 45 volumes write 4 KiB at depth 16, and need a disk of 100 operations a second. After 90 s their rate fell from 480 writes a second to none, and one waited 173 s.

**Cause.** A generation of 96 MiB takes that disk over four minutes to write back, and frees the WAL only at its end. The minimum steps of `WalCredit` had spent the free space long before.

**Fix.** On a device that is not healthy, those steps leave as much space as the write-back has yet to cover, so entries are admitted at about its rate. A slow device also appends dense overwrites, as in a burst.

| One run of 360 s each | Lowest rate in 15 s | Longest wait |
|---|---|---|
| Before | 0 | 173 s |
| The steps leave half of that space, with overwrites in place | 28 | 42 s |
| **They leave all of it**, with overwrites in place | 60 | 22 s |
| **That, and dense overwrites are appended** | 481 | 3.1 s |

Scattered overwrites of large volumes stay in place, so the third row stands for them. Its 720 queued writes take the disk 10 s.

**Then dense overwrites returned to that rate,** after 270 s with 256 MiB of data. Appending stopped once it had fragmented the disk, and nothing is rewritten while that is slow.
A slow device now appends regardless, into regions that are 15/16 free. At depth 128 the longest wait was 5.0 s in 400 s, and 7.3 s in 2,000 s. Reusing regions that are 3/4 free gave 7.3 s in 400 s.

**Cost.** The rate starts to fall after 45 s instead of 90 s. Appended ranges are slower to read until the disk has recovered and rewritten them. Until then it can lack empty regions, which also splits large first writes.

**Still open: large writes on the fragmented disk.** An independent model-run test gave two disks of 400 MiB 55 ms a request, and 260 s of dense 4 KiB overwrites. Then it sent writes of 256 KiB at depth 4 to 8. The longest waits, in one run each:

| | 4 KiB | Large overwrites | Large first writes |
|---|---|---|---|
| Appending stops on a fragmented disk | 20 s | 20 s | 43 s |
| **It goes on** | 4 s | 49 s | 38 s |

So the change moves the wait from small overwrites to large ones, and neither rule stays under 30 s. Large writes have no expected failure of their own. Not tried: keeping some empty regions for them.

**Tests.** `a_slow_majority_serves_overwrites_in_place_within_10_s_during_a_long_write_back` in the simulator. `a_slow_majority_appends_dense_overwrites_and_serves_deep_queues_within_10_s` covers the appended ones.
