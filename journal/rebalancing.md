# Rebalancing

**Problem.** Guests got ENOSPC with 47% of the cluster free. Replicas left a disk only after it had been full for
`replace_delay`, and then all controllers chose the same empty hosts: 26 to 33 moves where 9 suffice.

**Decisions.**

- One pure planner, and rounds that keep almost no state. A controller already finishes a move by itself, and the hosts
  report the moves in progress, so the rebalancer needs no intent in the store.
- Without the store, the host of the filling disk runs the same planner on a sample of the hosts. A rule in each
  controller was rejected: a controller sees one replica of the disk, so all of them would leave at once, and heartbeats
  come only from peers, which the empty hosts are not.
- Fill is measured against the replicas' bytes plus the free bytes. With the file system's own figure, other programs'
  files would cause moves on development machines, and space that is freed late would cause one move too many.
- A target may end 5 points above its source. Without that tolerance, a real cluster of six equal disks planned 8 of its 9
  moves, because their capacities differed by a few blocks.
- A move names its target's slot. If the host chose the disk, the result could differ from the plan, and need not converge.
- A pin outranks the rack rule, since an operator who names hosts in one rack has chosen that.
- The size limit is the larger of 256 GiB and ten times the largest disk. A ratio alone cannot separate the cases: 2 TiB on
  10 GiB is 205 times, and the tests use 50 GiB on 192 MiB, which is 267 times.

**Not done.** A host's drain keeps its own loop. It must move volumes off dead hosts, and abort its moves when it is
cancelled, and the planner does neither. Both use the same placement function and the same call.
