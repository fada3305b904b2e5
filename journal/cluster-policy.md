# One policy record for drains, removals and revocations

**Problem.** A drain's flag was on each disk, in the host's record (two writers, wall-clock versions), in the cache and in an intent.
Three expected failures revived a cancelled drain, and nothing could forget a host or withdraw one certificate.

| Option | Result |
|---|---|
| One version for the whole record | Rejected by reasoning: a change made after a wipe, from an old copy, would discard the other hosts' drains |
| A version for each entry: the store's history number and a counter | Chosen. The merge is a join, so the order of gossip, caches and backups does not matter |
| A new node id for a name that joins again | Rejected: every layer derives the id from the name |
| Ban the certificates issued before the removal's time | Rejected: it depends on the clocks of two machines |
| A generation in the host's certificate | Chosen. The id stays, and the protocol treats the new host as a wiped one. `join` requires empty disks |

A cancellation that only the store and one host know is still lost while both are gone. No other node has any evidence of it.

**A host below the finalized level.** 0c199d3e stopped such a node, so one wrong value in the store stopped the fleet. It now treats the store as down, which every volume survives.

**The versions of `qvol attach`.** No host can dial a frontend. A field in the hello would have given the version, but not the VM names, which change. So the keepalive to its three rendezvous hosts
became a status, and their reports carry it. The same status names a dead frontend in `guest_node_down`.
