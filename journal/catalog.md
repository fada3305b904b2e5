# The catalog

## State machines as async functions

The simulator must drive the catalog, so it may do no I/O. Create alone has about ten waits, each with
a timeout and an unknown outcome. Instead of a hand-written enum per wait, the logic is `async`
functions on a private `LocalPool` that can await only a timer, a store request or a call. A test
replays a seed and compares the stores. The cost: an `Agent` is neither `Clone` nor `Send`, so it
cannot be model-checked. tokio's `sync` types are avoided inside it, because their cooperative budget
would defer wake-ups to a runtime that the agent does not see.

## Sync: poll one key, replay a watch

Reasoned, not measured, for 600 nodes and 9,000 volumes:

| Option | Why not |
|---|---|
| Range with `min_mod_revision` | Misses deletions, and visits all 9,000 keys for each node and change |
| Hash buckets with markers | A batch create dirties every bucket |
| A log of changes in the store | Serializes all writers on its head, and needs pruning |
| A standing watch | Wakes 600 nodes for every commit, and a paused member looks like silence |

Chosen: every catalog change rewrites `catalog/head`. Nodes poll it, and open a watch only to replay
up to its revision. The poll interval grows with the fleet and batches the changes.

## Noticing a restore

The first idea was a random store id, replaced by a node that sees the revision go back. A lagging node
cannot tell a newer id from an older one, so each would start another repair. The id became a number
that only rises. Every write is guarded by it and by the newest head revision that its writer knows.

A restore while all nodes are down is invisible. So nothing depends on noticing: each new reconciler
surveys the hosts, each create checks the name with the hosts, and a cached name without a tombstone
outlives a full sync by a minute.

## Intents that come back

A backup or a delayed write can revive a finished intent.

- Create: each attempt has its own volume id, so two replica sets never share one. The upper 50 bits
  are the name's and the intent's, so a revived intent recognizes its volume or its tombstone.
- Delete: the first version recorded an unforced delete that had timed out. Once refused, it could be
  revived and fire after the guest had detached. Now only forced deletes are recorded.
- Drain: once the host has stored its flag, the flag rules.

## The lease

A heartbeat or an etcd lease would add writes on top of the budget of five per host in 30 s. The
lease is renewed in the reporter's transaction, which makes failover slow (20 s). That is tolerable
because the node that records an intent drives it.

## What tests found

The 100 seeds of the test suite passed at once. Sweeps of more seeds did not.

| Found by | Fault | Fix |
|---|---|---|
| Seed 1305 | A restore forgot a placement that was being activated, and the name got two volumes | Pending replicas hold back a repair or a second attempt for one activation window |
| Seed 2067 | An unnoticed restore reused revisions that a node had passed while idle | Replay from the last applied change, not from the last poll |
| Seed 3095 | Wrong guess: that this was enough. A restore lost a change that only one node had seen, and reused its revision | Before a replay, check that the store still has the last entry applied |
| Seed 4257, and a scripted test | That check failed too: the repair rewrites exactly that entry, which then looks like an ordinary change | Each change also writes a random token to a slot, and the check is for the token |
| Placement test | A survey in mid-batch forgot placements in flight: one host got 69 replicas, the others 89 to 94 | Keep the higher count |
| `dev store stall` | Scans succeed in a locked SQLite file, and reset the health | Only point reads and writes count as success |

## One name, one volume, without the store

A sweep of about 1,900 seeds left two failures, both with a backup swapped in under running nodes.

Seed 2285 gave one name two volumes. Only the store's guards kept two creates apart, and a restore
erases what they compare. The earlier fix, for seed 1305, worked only if a node noticed the restore.
Scripted tests showed three routes: an unnoticed restore during an activation, a restored placement
whose name had been taken since, and a repair while all hosts of the volume were down.

| Option | Why not |
|---|---|
| Always use a fresh survey before the placement | Both creates can survey before either activates |
| The loser deletes its volume afterwards | A guest may have opened it |
| Any pending replica holds back any create | Serializes a batch |
| Store the name in a pending replica | Changes the wire and disk formats |

Chosen: the pending replicas are the claim. A volume id starts with 24 bits of its name's hash, and a
create surveys the hosts after it has made them and before it activates them, so of two rivals at least
one sees the other. It waits one activation window, discards what is still pending, and looks again.
The cost is one more survey for each wave of up to 256 creates, which was not measured on a fleet. A
repair now also keeps the cached names whose hosts are all missing.

Hosts that do not answer can still hide a volume, so a handshake that has two candidates now refuses.
It used to take the one whose controller had been confirmed last.

Seed 6229 (at 4260e5e) left a resize pending for ever. The wrong guess was a lost tombstone. In fact the
volume had one active replica, and the other two were gone. A node discarded its pending replicas when
it found the intent changed, even if its own swap had timed out and another node could be activating
them; a scripted test gives the same state that way. It now discards them only if every attempt at the
swap was a definite conflict.

Afterwards the 4,001 schedules with restores (odd seeds through 8001) passed. Such faults are rare in
random schedules, so the five scripted tests, which fail without the fixes, are the better evidence.

## The lock storm

Flooding etcd with puts fills its quota, and an open loop leaves a backlog that outlasts the fault.
The storm's transactions instead carry 124 guards on one 1 MiB value, which occupy the apply loop and
write nothing. The number in flight adapts to keep the queue near 5 s.
