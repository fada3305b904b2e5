# The cost of `ok-to-stop`

**Problem.** In a rolling upgrade of 497 machines with the store down, 5 reloads succeeded and 4,806 attempts were refused. Each attempt surveyed all hosts, which took 1 to 9 s.
A rack's 25 surveys and their retries opened a full mesh, and guests waited up to 25 s. One `qvol status` alone stalled its node's guests for up to 4 s.
The refusal named no cause, so it is inferred that those stalls left some of each host's 45 volumes behind at any instant.

| Change | Reason |
|---|---|
| Ask the selected hosts, and then only the hosts of their volumes | A running host lists its own replicas. Only a silent one needs all hosts and the store |
| A host reports the nodes that it relays for | The survey of all hosts had found those from the other ends |
| Check a volume that is only behind again, for 2 s | 45 volumes need not all be complete at one instant. The verdict never reserved anything |
| A survey has a window of 16 hosts, or a 32nd of them | The gateway dials and decodes between its guests' requests. A silent host leaves the window after 125 ms, or a dead rack would fill it |

**Rejected,** by reasoning: one call for each volume and member. Its replies are smaller, but three hosts with 1,000 volumes and one dead host would wait a timeout for each volume.

A host that shares a volume with a broken machine is still refused until that replica is replaced, because its stop would take the majority.
