# Intermittent write errors of one replica stalled its disk for 10 s

**Found by** a model's review of [the fix for errors that repeat](../unreadable-tables.md).

**Symptom.** If one in seven writes to a replica's block file failed, every write-back failed, each time at another request. The WAL filled, and the disk's other replicas waited until that
replica was in doubt, after 10 s.

**Cause.** One failed write failed the whole write-back, which the replicas of a disk share. Giving up after 2 s needs the same request to fail four times.

**Fix.** After a failed write-back, the next one repeats a failed write at once, up to 16 times in 0.1 s. So it survives errors that move, and those that stay
meet the rule of four attempts. The first attempt keeps no copy of its requests, so a healthy disk pays nothing.

**Rejected.** Counting failures by replica would put a disk's only busy replica in doubt after 2 s of the device's sporadic errors, which must cost nothing for 10 s.

**Left.** If nearly all writes fail, but never the same one in four attempts, the stall is still 10 s.

**Test.** `io_errors::intermittent_write_errors_of_one_replica_stall_the_others_for_under_3_s`.

**Cost.** A replica on a device with sporadic write errors is no longer replaced. Each error is logged.
