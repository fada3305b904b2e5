# Reader processes took a rate-limited guest's share

**Found by** an independent model-run test of the clients.

**Symptom.** Beside 64 fio processes that read through another node, a guest's 16 writes of 1 MiB took 41 s at 25 MiB/s.

**Cause.** [An earlier fix](bug-limited-reads-starve.md) gave each reading client a flow, with the same share as all writes.

**Fix.** A read's cost in the queue is multiplied by the number of its frontend's clients that have queued reads. So they divide one share.

**Rejected,** by reasoning: a higher weight for writes would not protect the guest's reads.

**Test.** `client_contention.writes_beside_readers_on_other_node.processes`.

**Cost.** Queueing a read visits its frontend's flows. A guest's reads still get one client's share beside reader processes on its own node.
