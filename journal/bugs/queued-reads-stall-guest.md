# Other clients' queued reads stalled a guest

**Found by** an independent model-run test of the operator's tools, in a check of [an earlier fix](large-read-starves-for-memory.md), which caused it.

**Symptom.** Beside 64 readers of 4 MiB, on a volume limited to 100 MiB/s, a guest's 32 concurrent reads of 2 MiB took 43 s. Before that fix, they took 1.8 s.

**Cause.** A read overtook a waiting one only if its charge was at most half as large. Each charge includes 1 KiB of overhead, so half the size was too much.
The guest has no share of the memory, so it starts one read at a time, and each waited for the whole queue.

**Fix.** Any smaller read overtakes, while the overtaking requests hold less than twice the difference in size. Overtaking reads thus hold under 64 MiB, about as much as writes.

**Tests.** `queued_reads.concurrent_reads_beside_many_readers.64x2048` and `.64x3072` fail without the fix. `a_guest_overtakes_larger_reads` in `budget.rs` has the same loads.

**Cost.** Overtaking reads can hold twice as much memory as before, so the waiting read may start later.

**Still open** (`.64x4096`). A queue for each ID [was undone](waiting-writer-stalls-guest.md), and [the bound has changed](large-read-starves-beside-busy-volumes.md).
Reads at least as large as the waiting ones take turns with them, one for each connection. That case took 46 s, and 53 s before either fix.
Rejected, by reasoning: one ticket for all requests that are already in a connection's socket. A single read would then wait for the whole queue of every other connection.
