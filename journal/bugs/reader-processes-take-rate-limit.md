# Reader processes took a rate-limited guest's share

**Found by** an independent model-run test of the clients.

**Symptom.** Beside 64 fio processes that read through another node, a guest's 16 writes of 1 MiB took 41 s at 25 MiB/s.

**Cause.** [An earlier fix](limited-reads-starve.md) gave each reading client a flow, with the same share as all writes.

**Fix.** A read's cost in the queue is multiplied by the number of its frontend's clients that have queued reads. So they divide one share.

**Rejected,** by reasoning: a higher weight for writes would not protect the guest's reads.

**Test.** `client_contention.writes_beside_readers_on_other_node.processes`.

**Regression,** found by a second model-run test. Reads kept their multiplied cost after the other readers had left. After a burst of 64 processes at 100 IOPS,
a guest's read waited 41 s behind its own writes. The limiter now lowers the queued costs whenever over half of a frontend's readers have left
(`reader_bursts.guest_reads_after_reader_burst`). Undoing the fix was worse: no choice of node avoided the first stall.

**Cost.** Queueing a read visits its frontend's flows, and so does serving a request beside over two readers. Lowering the costs rebuilds the volume's queue.

**Still open.** A guest's reads get one client's share beside reader processes on its own node. Beside 64 at 25 MiB/s, 16 reads of 1 MiB take 42 s
(`shared_request_memory.reads_beside_reader_processes`).
