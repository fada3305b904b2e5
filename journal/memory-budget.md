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

Not built: refusing writes at a smaller backlog, which would make controllers skip a replica sooner; and dropping a
large write's data from memory once it is on its side, which needs a second path for reads and for failed writes.
