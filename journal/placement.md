# Spreading a burst of new volumes

**Problem.** On 496 machines, one host got 172 of the 6,000 replicas of 2,000 clones, where 12 is even. The best of 16 samples by free share won,
and a clone of 1 GiB does not change the share of a host with 10 TB provisioned.

Each option ran the real placement function on 496 equal hosts of 7,500 GiB in 16 racks, with one seed. The ranges are the least and the most provisioned host, over the mean.

| | 16 samples | 2 samples | Leaky bucket | **Bucket, for small replicas only** |
|---|---|---|---|---|
| 2,000 clones beside three hosts that are a fifth emptier: the busiest host. 12 is even | 182 | 31 | 23 | **23** |
| 9,000 volumes of 200 GiB, from one node | 0.99 to 1.01 | 0.92 to 1.05 | 0.99 to 1.01 | **0.99 to 1.01** |
| The same, each from a node without a history | 0.99 to 1.01 | 0.94 to 1.05 | Not run | **0.92 to 1.03** |
| 9,000 of 1 to 1,024 GiB, from one node | 0.96 to 1.07 | 0.82 to 1.16 | 0.79 to 1.09 | **0.95 to 1.08** |
| The same, each from a node without a history | 0.96 to 1.07 | 0.77 to 1.19 | 0.79 to 1.20 | **0.94 to 1.08** |
| Three full and three empty hosts: the empty ones' part of 120 replicas of 200 GiB | 120 | 84 | 106 | **107** |

- **Two samples everywhere** is the least code, but bounds only the mean at twice the share, and balances mixed sizes badly.
- **Counts since the node's first create** were rejected by reasoning: 9,000 even creates would give each host the credit for a whole burst. A leaky bucket bounds every run of choices, and needs no clock.
- **The bucket alone** failed on mixed sizes. The emptiest host spent its allowance on small replicas, and was then skipped for the large one that it needed.
  So a replica of at least a 32nd of the mean host is placed by load alone. It changes its host's load enough to end a herd by itself.
- **A bucket knows only its own node's choices.** If each host of a build farm makes one clone, none has a history. So a node takes two samples until it has made as many choices as there are hosts, less 16.

A drain chooses its targets the same way. The rebalancer keeps 16 samples, since a host takes part in at most two of its moves.

**Limits.** A rack that must take a replica of each volume gets more than its share. Simultaneous creates of large volumes on many nodes can give one host up to 16 times its share, until their next survey.
