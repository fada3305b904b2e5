# One cut-off seed failed nearly every command

- **Found by** an independent model-run test of a build farm's day, and by the audit with seed 101. With seed 1, `audit/1` failed this way in 2 of 6 runs.
- **Symptom.** While the config's first node was cut off from its peers, snapshots, resizes, limits, creates and deletes failed for a volume that had all its replicas.
- **Cause.** The client took the first node that answered. Only `handover` tried another.
- **Fix.** The client already races its addresses, 80 ms apart. A node now answers that first request only once it has heard from most of a fixed sample of four hosts, or after 0.5 s. So a connected node wins, for queries such as `status` too.
  Repeating each failed request on another node was rejected: it doubles the time to a true failure, and leaves `status` with the view of the cut-off node.
- **The first fix broke `handover`,** as an independent model-run test found. With one more host of four down, the connected nodes waited as long as the cut-off one, and `handover` had lost its second try.
  The wait now grows with the missing answers, the sample prefers other racks, and `handover` has its second try again.
- **Tests.** `isolated_seeds.commands_beside_isolated_seed`, with and without a dead host.
- **Cost.** One more round trip between hosts for each command, or 0.5 s while most hosts are down.
