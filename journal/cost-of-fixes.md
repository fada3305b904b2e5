# What the fixes of 0.2.0 cost against 63c5d30

Each bug's file has its own cost. This is the sum on the data path, by the method of [performance.md](../docs/performance.md), as the change of the median.

| Load | b1f20a5, three runs each | 07c081f, five runs each | 129703d, five runs each | 1d97878, five runs each |
|---|---|---|---|---|
| 1 MiB writes | +6% | +6% | +6% | +1% |
| 4 KiB writes | 0% | -1% | +6% | +5% |
| 4 KiB reads | -7% | +1% | 0% | -18% |
| 4 KiB writes, depth 1 | -11% | +2% | -15% | -11% |

Every pair of ranges overlaps, but those of 129703d at depth 1 barely do, so that loss may be real. Its cause was not traced, nor was that of 1d97878's reads, four of whose five runs were below 63c5d30's slowest. The slowest runs of 07c081f were 12 to 14% below those of 63c5d30 for 4 KiB reads and writes.
The columns come from different machines, and the first command line was not kept, so only the changes are comparable.

Outside those loads, an independent model-run test measured two costs on an earlier build of 0.2.0. Eight TCP connections that overwrite the same four blocks fell from
4,575 to 134 writes a second, because each write needs [a probe](late-tcp-writes.md). A small write beside seven writers of 32 MiB took 1.0 s, not 0.27.
