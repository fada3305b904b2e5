# Prior art on in-band reconfiguration and fencing

## Problem

A guest goes read-only after a 30 s disk stall. In the block stores that we looked at, the record of who
may write and which replicas count lives in an external store, so a contended store turns any replica
fault into such a stall. OpenEBS Jiva has public incident reports of exactly this. The question was which
published protocol keeps that record among the replicas and still suits terabytes of mutable blocks.

The facts below come from the project's initial survey of these systems' documents and source. We did
not run them for this entry.

## Options

| System | How it fences and reconfigures | Taken | Rejected, and why |
|---|---|---|---|
| Ceph RBD | Monitors blocklist a lock holder; reads use leases | Log position apart from data completeness; repair admitted at both ends | Fencing through the monitors, and leases that make safety depend on clocks |
| Vitastor | etcd assigns primaries; daemons exit when their lease lapses | A version on each object, and recovery without a log | Store leases |
| Longhorn, Mayastor | The store records replica health before I/O continues | A delay before replacement | A store write on the degraded path; copy-then-join, which leaves no majority during a rebuild |
| Crucible | A higher generation evicts the session; activation needs all three | Bounded replay windows | Acknowledging before replication; waiting for all replicas |
| DRBD | Generation ids and dirty bitmaps | Resumable resync | A resync target that is useless until it finishes |
| Raft | Terms, joint consensus, learners, pre-vote | All four, and a commit in the new term before any reconfiguration | Catch-up by log: a replica 100 GB behind cannot help commit |
| MongoDB logless reconfiguration | One config record, ordered by (term, version), restamped by each leader | That record and its ordering, as we keep no long log | |
| Neon safekeepers | An external proposer wins a term; acceptors keep a term history | The role split, the history of (epoch, first index), stamped tombstones | Generations issued by an external store |
| Aurora, ParallelRaft | Segments accept records with gaps; recovery stores a truncation | Tails with holes, and a durable cut per epoch | Out-of-order commit, which lets entries of old terms return |
| Vertical Paxos | A master picks configurations | Old members stay until the transfer is complete | The master |
| EBS in 2011, Physalia | A re-mirroring storm; then a small consensus group per volume | Consensus per volume; no mass replacement | Treating unreachable as lost |
| TigerBeetle, crash vectors | Corrupt is not absent; incarnations on replies | Both, and deterministic simulation | Formatting a disk automatically |

## Choice

Neon's roles, MongoDB's config record and Vitastor's block versions. What none of them does is let a
replica with gaps vote: because every block carries the index that wrote it, a read can merge a quorum
by version, and a majority is writable as soon as it has exchanged one in-flight window.
