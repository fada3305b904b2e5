# The soak takes the data files' slack for a leak (open)

**Found by** the audit's soak of 10 minutes.

**Symptom.** With seed 7102, node1's unreferenced space rose from 62 to 143 MiB between the second quarter and the last. The limit is 40 MiB.

**Cause.** No space leaks. After that run, `MappedEngine::check_space` compared each node's maps with its bitmaps, and found no leaked block on any of the five. node1 had never run the collector.
The growth is free space inside the files, which [may grow](../../docs/storage.md#free-space) to four times their 61 MiB of data. The check counts all of it.

**Not tried.** Less slack would end the appending of bursts earlier. The check should count the blocks that the bitmaps hold, and bound the slack separately.

**Test.** `audit/run.py BINARY --seed 7102 --soak --seconds 600 --rate 80`.
