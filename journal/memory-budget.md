# A node's memory budget

A node with 45 replicas of 200 GB peaked at 954 MiB, near the limit of 1 GiB. The guesses were a leak, or
summaries that grow with scattered writes. Both were wrong. One node's sizes in MiB, sampled each second
during 1 MiB writes at depth 16 to all 45 volumes, then scattered 4 KiB writes, then their read-back:

| Phase | Write buffers | Backlog | Table cache | Block cache | Heap (in use) | RSS |
|---|---|---|---|---|---|---|
| End of the large writes | 462 | 252 | 8 | 0 | 168 (102) | 654 |
| Small writes, 10 s later | 498 | 162 | 136 | 0 | 124 (21) | 774 |
| Read-back | 498 | 114 | 136 | 72 | 124 (23) | 855 |

So the peaks of different loads added up, because nothing gave memory back while there was any load.

| Cause | Change |
|---|---|
| An arena kept as many free chunks as it had handed out in 10 s, which under load is all of them | It keeps as many as were in use at once |
| Only the block cache gave way, and only by 3/4. Uncommitted entries, up to 4 MiB for each replica, come on top of the backlog, so the buffers outgrew that | The block cache gives 15/16, and then the table cache 3/4 |
| NBD requests and send queues were outside of the budget | The event loop reports them every 100 ms. Their peak of the last 10 to 20 s counts, so that the caches do not shrink and grow with each burst |
| An entry that commits a generation after it was logged pins its chunk beyond the backlog. The arena reached 578 MiB | A large write's data is dropped once its commit is durable, and arenas over the budget free unused chunks at once |

## Measured

Three nodes on 8 cores and one disk, 45 volumes of 200 GB. The loads ran in this order on one cluster, all verified.
Each cell has the range of the nodes' peak RSS so far, in MiB, in one run.

| Load on each volume | Before | First three changes | All four | And mimalloc |
|---|---|---|---|---|
| 1 MiB writes at depth 16, then scattered 4 KiB writes | 879 to 931 | 743 to 793 | 629 to 667 | 641 to 665 |
| 16 KiB reads and writes at depth 256 | 984 to 1,119 | 971 to 1,050 | 773 to 796 | 781 to 862 |
| 1 MiB reads and writes at depth 16 | 1,197 to 1,232 | 1,019 to 1,071 | 909 to 962 | 902 to 995 |
| Six rounds of those two and of 4 KiB writes at depth 64, 170 s of load | | | | 934 to 1,008 |

mimalloc was [reverted](data-path.md#second-round). The scattered writes lasted 8, 8, 3 and 5 s. With 10 s of them, the peak was 855 to 901 MiB before and 636 to 662 after.
The RSS at the end of a round did not grow: 647 to 654 MiB after the first, and 444 to 502 after the sixth.

## What remains

The last loads keep 720 MiB of requests outstanding against a disk that serves half of that in a second. The caches are
then at their minimum, and the rest is in use: the backlog, the tails, reads, requests and send queues. Each has a limit,
but **the limits add up to more than 1 GiB**, so that figure is measured and not guaranteed, and has little slack.

- Not built: refusing writes or reads at lower limits. Controllers would skip replicas sooner, which changes the stalls.
- `MIMALLOC_PURGE_DELAY=10` (ms) cut the peak of three runs of the 1 MiB load alone from between 828 and 872 MiB to between
  769 and 788, at the same rate. Its CPU cost was not measured.
