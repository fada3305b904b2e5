# A request waits for its volume's rate limit, or for a block's only intact copy (by design)

**Found by** an independent model-run test of the documented limits, which argued that neither has a fix. This is a second reading of that argument.

**Symptom.** 256 writes under a limit of 10 a second wait 25 s. A read or partial write of a corrupt block waits while the host with its only intact copy is down.

| Attempt to refute it | Result |
|---|---|
| Let an old request pass the limit | A guest with a deep queue then has no limit |
| Stop reading the socket earlier | The requests wait there instead, and the guest's timeout runs all the same |
| Fail the request before 30 s | An error pauses the guest until a human resumes it, although the data exists |
| Serve the corrupt block, or an older version | That is wrong data |

The argument holds for the request itself. What could be fixed was its effect on others: [another client's reads](limited-reads-starve.md), and
[the volume's other writes](waiting-partial-write-stops-volume.md). Those files name the tests. [A slow disk's backlog](large-writes-wait-for-slow-disk.md) has its own.
