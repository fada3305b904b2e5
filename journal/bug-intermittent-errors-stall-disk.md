# Intermittent write errors of one replica stall its disk for 10 s (open)

**Found by** a model's review of [the fix for errors that repeat](unreadable-tables.md).

**Symptom.** If one in seven writes to a replica's block file fails, every write-back fails, each time at another request. The WAL fills, and the disk's other replicas wait until that
replica is in doubt, after 10 s. Their volumes stall only if they need this disk for a majority.

**Cause.** The replicas of a disk share one checkpoint. Giving up after 2 s needs the same request to fail four times.

**Not attempted.** Counting failures by replica would put a disk's only busy replica in doubt after 2 s of the device's sporadic errors, which must cost nothing for 10 s.
Left to try: repeat a failed write at once, so that an attempt survives it. A failed write can also report the loss of an earlier, unsynced one, so that needs care.

**Test.** The expected failure `io_errors::intermittent_write_errors_of_one_replica_stall_the_others_for_under_3_s`.
