# Suspected: complete replicas that differ after a simulated outage

**Found by** the simulated fleet on 0.1.0. In 2 of 24 runs of `outage` on 120 hosts, the final check that a volume's complete replicas
are identical failed, and nobody traced it.

**Trace.** 0.1.0's simulator was rerun with 48 hosts in 12 racks, and printed each replica's progress at the failure and 2.5 s later.
3 of the seeds 0 to 71 failed. The original runs on 120 hosts were not repeated.

| Seed | At the check | 2.5 s later |
|---|---|---|
| 14 | One member is complete through write 53, the others through 54 | Identical |
| 51 | One member is complete through write 57, the others through 60 | Identical |
| 33 | The controller has no report yet, so no member counts as complete. All three are complete through write 23 | Identical |

**Cause.** No replica had wrong data, and no write was lost. The check runs 0.6 s after the load ends, and fails if a member lags then,
or if none counts as complete. Each lagging member knew and reported what it lacked, but status still called it complete.

**Today.** The check is unchanged, and passes on the seeds 0 to 23 of the same fleet.

## Two loads that read wrong blocks

Two independent model-run loads with colliding CRC32Cs read wrong blocks after power cuts and after kills, which is the symptom of the
[torn checkpoint](torn-checkpoint.md). Neither was traced block by block. With that fix and the new block checksum, the first
passes with its original seed and duration (115 power cuts, against 225 on the original machine), and the second with 26 kills and
38 stops on the mapped layout. Each ran once.
