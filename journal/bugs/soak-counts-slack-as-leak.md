# The soak took the data files' slack for a leak

**Found by** the audit's soak of 10 minutes.

**Symptom.** With seed 7102, node1's unreferenced space rose from 62 to 143 MiB between the second quarter and the last. The limit was 40 MiB.

**Cause.** No space leaks. After that run, `MappedEngine::check_space` compared each node's maps with its bitmaps, and found no leaked block on any of the five.
The growth is free space inside the files, which [may grow](../../docs/storage.md#free-space) to four times their data. The check counted all of it.

**Fix.** The soak gives each node a `capacity`, and counts what the node reports as not free, less its live blocks. That figure varies by under 3 MiB between quarters, so its limit is now 16 MiB.
A second check, with the limit of 40 MiB, counts what the files have beyond four times the peak of their data.

| Soak of 10 minutes, seed 7102 | Unreferenced MiB of node1; node2, in the second and the last quarter |
|---|---|
| `0bf81189`, which passes | 46, 46; 46, 47 |
| A build that never releases a quarter of a checkpoint's small holds, which fails | 61, 83; 56, 101 |

An earlier run of that build rose by 31 and 17 MiB, which the limit of 40 missed.

**Rejected.** Counting the blocks that the stored bitmaps hold. A leaked hold is only in memory, so that build would pass.

**Two more faults of the audit** showed in these runs:

- Idle nodes had up to 50 MiB resident, against a limit of 48. But 32 MiB of that were the program's own pages. The limit is now 24 MiB of anonymous memory. A node with four replicas has 16 to 18, whether or not it has just restarted.
- `delay_writes_in_proxy` always used the ID `proxied`. That becomes a [former holder](../../docs/writer.md#fences-and-handovers), so after a handover, a second round on the same volume rightly got EPERM. Each round now has its own ID.

**Tests.** `DataDirectoryTest` in `audit/tests/test_leaks.py`, and `audit/run.py BINARY --seed 7102 --soak --seconds 600 --rate 80`.
