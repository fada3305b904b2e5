# A shard seemed to poll without sleeping

**Found by** the simulator, at seed 70104380 of commit 5519978.

**Symptom.** A shard ran 1,000 polls with no input and a deadline in the past, while two recovered volumes tried to repair long ranges of corrupt blocks.

**Cause.** It was working. A repair starts up to 1,024 reads of 256 KiB, a poll answers 512 KiB of them, and corrupt blocks need no disk. A trace showed two results in each of those polls.
Two volumes queued just over 2,000 reads.

**Fix.** The simulator counts a poll that answers a query as work. With a higher limit, the seed passes at that commit, and its longest streak is under 1,100 polls.

**Cost that stays.** A scrub repeats a chunk up to 100 times, 0.1 s apart, while replicas differ in it. In that run this made about 10,000 reads a second, none of which reached a disk.
