# Scheduling beside busy VMs

## Problem

Render VMs keep every core busy. The target is a guest's p99 within 1.5 times its idle value plus 0.5 ms.

## Measurement

Three nodes on one 8-core virtual machine (Linux 7.3), in one cgroup, beside 8 busy loops in another. The client ran under
`SCHED_FIFO`, so its own waits do not count. The modes alternate in runs of 1.5 s. Each cell is the p99 in ms, as the
medians of two series of 5 and 7 runs; one figure means one series. The cgroups were set directly, in version 1, and not through systemd.

| Mode | Disk, 2,000 writes/s | Disk, depth 1 | tmpfs, 2,000 writes/s | tmpfs, depth 1 |
|---|---|---|---|---|
| Idle cores | 1.9, 4.0 | 0.6, 0.9 | 3.6, 2.9 | 0.4, 2.5 |
| Busy, equal weights | 6.5, 8.3 | 4.6, 5.5 | 4.6, 4.1 | 3.1, 3.6 |
| 10 times the weight | 7.3 | 4.2 | 1.9 | 0.8 |
| **100 times the weight** | 6.4, 7.4 | 4.2, 3.7 | 1.4, 1.4 | 0.5, 0.9 |
| The same, with a time slice of 0.1 ms | 5.0 | 4.1 | 1.0 | 0.4 |
| `SCHED_FIFO` | 37 | 6.0 | 1.5 | 0.4 |
| The busy loops' cgroup is idle (`cpu.idle`) | 3.7 | 1.0 | 2.7 | 1.9 |
| That, and 100 times the weight | 3.4 | 1.3 | | |

The idle figures vary because other machines shared the hardware.

## Decision

The unit has `CPUWeight=10000` in the root slice. In `system.slice` neither a weight nor `Nice=` would count against `machine.slice`.
It cannot starve the VMs, because the node has one busy thread for its gateway and one for each disk, and polls only on an idle host.

That meets the target on tmpfs, and misses it on a disk, although a serial writer there gets 1,660 and 1,800 writes a second instead of
1,060 and 1,180. The likely cause, which was not traced: a durable write completes in a kernel worker, which is in no cgroup of
ours. `SCHED_FIFO` made it worse, with waits of 50 ms.

Making the VMs' cgroup idle meets the target on the disk, since every other thread then preempts them. It is documented and not
shipped, because it lets any process of the host starve the VMs.
