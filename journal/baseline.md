# The baseline

Later work is compared with the tag `baseline`, commit `3bff6290e342c4f5f1fb6d4343ffa4c37fa1f853`.
The other column is commit `5d8a90eb5e9ceb56c9d998017658dc7f4565003d`.

Both are release builds, run alternately, three times each, on an otherwise idle VM: 32 AMD EPYC cores,
125 GiB of memory, Linux 6.18, ext4 on one virtual disk, which all three nodes share.

The command is `benchmarks/workloads basics`, described in [Workloads](../docs/workloads.md#other-workloads). It runs
`qvol dev up --nodes 3`, fills 8 volumes of 256 MiB, and runs `qvol bench` for 4 s a row with 4 KiB
requests. The depth is for each volume. The depth-1 rows use one volume. Every run passed `bench`'s verification.

| | `baseline` | `5d8a90e` | Ratio of the medians |
|---|---|---|---|
| Zipf writes/s, depth 32 | 55,758, 51,552, 40,921 | 60,048, 61,326, 57,222 | 1.16 |
| Their p50, ms | 2.8, 3.4, 3.0 | 4.1, 3.9, 4.3 | 1.36 |
| Their p99, ms | 20.2, 20.8, 31.4 | 9.0, 8.6, 9.3 | 0.43 |
| Uniform writes/s, depth 32 | 34,396, 34,428, 28,232 | 31,215, 28,198, 29,559 | 0.86 |
| Their p99, ms | 16.1, 16.0, 19.4 | 15.4, 18.3, 18.6 | 1.13 |
| Writes/s, depth 1 | 1,821, 1,794, 1,705 | 1,592, 1,601, 1,626 | 0.89 |
| Their p50, ms | 0.54, 0.53, 0.55 | 0.57, 0.57, 0.54 | 1.05 |
| Their p99, ms | 0.75, 1.22, 1.54 | 1.29, 1.25, 1.29 | 1.05 |
| Zipf reads/s, depth 32 | 252,064, 265,798, 244,202 | 289,623, 253,528, 307,691 | 1.15 |
| Their p99, ms | 2.0, 2.0, 2.2 | 1.5, 1.9, 1.5 | 0.74 |

Zipf writes gained throughput and halved their p99, at a higher p50. The depth-1 rate fell by 11%, and
its ranges do not overlap. The ranges of the uniform writes and of the reads overlap, so three runs
establish neither the loss nor the gain. No difference was traced to a commit.
