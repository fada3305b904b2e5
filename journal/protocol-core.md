# The shape of the protocol core

## Problem

The same code has to run in production, in a simulator of 600 hosts and under a model checker, and be
short enough to read.

## One state machine per node, storage behind a prefix contract

`Node` takes messages, requests and time, and yields events. The roles inside talk through a loopback
queue with the same messages as over the network, so a local replica has no code path of its own.

For storage we considered (a) effects such as "write this WAL record", with replay in the core, and (b) a
trait whose mutations are visible at once and survive a crash as a prefix. (b) won: each ordering rule
("a cursor after its blocks", "trim an entry only after its commit index") becomes the order of two
calls, and a 250-line in-memory implementation serves as the engine's oracle.

## Departures from the first design, each with its reason

- **Relay in place of a writer's override.** The design let a writer that cannot reach the controller
  override the pre-vote. Counterexample for everyone else: frontend F reaches B and C, the controller on
  A reaches B. A reader on F may not override, and neither can a client that is not yet the writer, so
  both block although F reaches a majority. Any quorum of the controller meets any majority that F
  reaches, so one hop through that member always works. The controller then invites the writer's node,
  which is the override, and two would-be writers can no longer take the volume from each other.
- **Resync also copies versions above its commit index.** The design copied versions "in the missing
  ranges through c". Counterexample: the target misses x@5 and x@20, c is 10, the source has x@20. The
  scan skips x, the target is marked complete through 10, and a delayed read at 10 gets x@2.
- **Both quorums until a step commits.** Leaving joint with only the new quorum, as Raft does, is unsafe
  once a change can be aborted: an entry on {A, D}, then a successor that still sees the joint config
  aborts to {A, B, C}.
- **Patches wait and do not merge.** A partial write could take its base from the uncommitted entries.
  It waits for them to commit instead: the frontend never overlaps writes, so this path is only a guard.
- **Queued writes to one block collapse.** With zipf 1.1 over 262,144 blocks the hottest takes about 12%
  of the writes. One write per block in flight caps a volume at 1 / (0.12 x latency), or 4,200 writes a
  second at 2 ms. Both writes are unanswered, so ordering the first just before the second is linearizable.
- **Leases are messages per volume, on one timer per node.** The transport packs them into one write per
  host pair. A packed heartbeat message would put the same bytes on the wire with a second dispatch path.
- **A paused node's clock nearly stops.** A step between polls counts for at most 300 ms. Without this a
  resumed controller sees its writer as silent for 20 s and may displace it.
- **Evidence of a rollback applies by boot.** The witness repeats its evidence, which must not disqualify
  the learners that replace the lost replicas. A new disk id did that first; see
  [known-limits.md](known-limits.md).
- **Witnessed positions exclude the saving of witnesses.** Otherwise two idle peers keep advancing each
  other's WAL.
