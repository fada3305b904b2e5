# Closing the known limits

Four limits were documented and left. A fault run and sweeps of seeds then found three more defects.
Each has a scenario in `crates/qvol-sim/tests/scenarios`, and the last section shows that it fails
without its fix.

## The only intact copy is on a replaced voter

A write is on A and C, A's copy rots, and C is away until it is replaced. The learner copied the block
as corrupt after 60 s, and C deleted the only intact copy when it returned.

| Option | Verdict |
|---|---|
| The learner waits for ever | One bad block leaves the volume with two replicas for as long as C is dead |
| C stays a member without a vote | It would resync in full, count as degraded, and block the reads of that block for ever |
| Every removed replica is compared with the volume before it is deleted | A full scan for each replacement, for a case that almost never occurs |
| **The config retains C only if its successor has copied a corrupt block** | Chosen. It costs nothing otherwise |

The successor's record lists those blocks, and is written before them. That state needs no controller,
and passes on by itself: a later successor copies the same corrupt block. Reads fail with EIO while C is
away, since a partial write that waited for a dead host would also block every change of writer.

What remains: C must drop a tail entry that the epoch history no longer covers. So the copy is still lost
if C left before it heard of the commit, and 8 takeovers have followed.

## A replica that is newer than a rollback

Detecting a rollback took a new disk id, which spared only the replicas of the running process.

- **Wrong guess: store the creating boot, and keep taking a new id.** Evidence of a first rollback then
  spares the replica and makes the evidence of a second one, which did lose its writes, irrelevant.
- **Boot numbers that count starts are ambiguous.** If the lost history had five starts, a replica of the
  first start after the rollback looks older than the evidence.
- **Chosen:** the disk keeps its id, evidence applies to the replicas created in or before its boot, and
  boots are numbered `max(previous + 1, wall clock in ms)`. Safety needs only that numbers grow along each
  history. The clock merely makes the answer exact.

## A leftover replica

A replica whose two peers were wiped cannot tell a deleted volume from one of which it is the last copy,
so no protocol among the replicas may delete it. The store's tombstone can, and nothing used it. The
catalog agent now does, after 30 s without a controller.

Reading the code showed a second leak. A removed replica never asked beyond the members that it knew,
because its own host's answer reset the timer of the random search.

The simulator now requires in every seed that no replica is left. It has no store, so it applies the
tombstone itself, but only if no host has one and two disks have forgotten. The agent's own test is
`last_replica_is_deleted_only_if_the_store_has_its_tombstone`.

## A handover within P4

The reservation was 10 s. Ending it when the quorum is lost would not do, because a retried call starts a
new one after the majority returns. It is now 2 s: a target with a waiting write takes the role in one
round trip. The cost is that a busy old writer takes the role back if the target has no write within 2 s.
The simulator's extra 20 s are gone.

## A majority with an overloaded disk

On separate machines a volume had no controller for 14.4 s, with one member paused and another's disk
capped at 100 IOPS. A replica refused pre-votes while a sync was over 500 ms old, which under continuous
load is always. With one closed-loop neighbor the simulator did not reproduce it, because all syncs
ended together. With 32 staggered writes it took 11.2 s.

Removing the refusal is wrong: every slow commit then ends the lease and causes a takeover, which waits
for the same disk. The replica now refuses only while it hears its controller, for at most 2 s.

## A rotten block under a large tail entry

Seed 118788 failed a read although each block had rotted on one replica only. A large write bypasses the
WAL, and a bad block of one that was still in the tail at a restart condemned the whole replica. That
replica had the only intact copy of another block.

Reading from a condemned replica was rejected: one that lost a WAL batch may have applied an invalid
entry. The entry now stays in the tail without its data. A takeover counts that promise only beside a
copy of the entry, and after the commit it is one corrupt block. The simulator counts such a replica
out of a majority, as it did when the replica was condemned.

An independent model-run review found that this fix had added a defect. After a failed bypass write, the checkpoint
embedded the entry's missing data and became undecodable (fixed in d7d3f82).

## The last batch on the controller's own disk

Seed 260312 lost an acknowledged write. It was on the controller's replica and on one other, with the
third copy deferred. The controller's host lost power, and its last WAL batch rotted, which looks like
a torn write. Remote replicas are caught by the position in their acknowledgements, but a local one is
witnessed only by heartbeats. It and the third replica then resynced from each other as a quorum,
50 µs before the report of the replica that had the write.

| Option | Verdict |
|---|---|
| A peer witnesses the local position before the client's reply | A second round trip for each write |
| Leases and entries carry the position | It narrows the gap, but the last write is acknowledged before any of them |
| Condemn a replica whose WAL ends in a torn batch | A plain power loss of all hosts would lose volumes |
| **Prefer the other two replicas** | Chosen |

The restarted controller's promise counts only after 100 ms, and its replica is left out of merged reads
and resyncs until it is complete, while the others can answer. That costs a takeover about 140 ms if the
third member is down. It is no proof: if the holder is unreachable at that moment too, the write is
lost, and `docs/guarantees.md` says so.

Seed 9009728, one of 100,000, showed that "remote replicas are caught" was wrong. A member's last batch rotted in a power loss,
and the controller lost power 5 ms later, before it had saved that member's position. The member and the deferred third
replica formed a quorum 33 µs before the holder's promise. Saving the position before the client's reply would cost a second
sync for each write. So the rule now covers every replica that has restarted and has not been complete since. The 100 ms
start with the quorum and not with the takeover, because promises are slow after a power loss, and they end as soon as
all voters have promised. A scenario fails without either the takeover's half or the merge's. It is still no proof.

## Breaking each rule

| Edit | Scenarios that fail |
|---|---|
| No voter is retained | Three in `retention` |
| A retained replica does not apply its tail | Two in `retention` |
| The successor reports a repair before it is durable | `a_replaced_voter_is_kept_until_its_successors_repair_is_durable`, which delays the syncs and not the reads |
| Boots are numbered without the clock | `late_evidence_of_a_rollback_spares_a_replica_that_was_created_after_it` |
| An orphan asks no random host | `a_removed_replica_is_deleted_although_every_host_that_it_knows_was_wiped` |
| The reservation is 10 s | `a_handover_to_an_absent_frontend_leaves_the_volume_writable_within_10_s_of_a_majority` |
| A slow disk always refuses, or never | Both `overloaded_disk` scenarios |
| It refuses for as long as it hears its controller | `an_overloaded_disk_votes_against_a_controller_that_answers_but_never_commits` |
| A promise with an unreadable entry counts | `a_rotten_block_in_a_tail_entry_costs_neither_the_write_nor_the_replica` |
| The last controller's replica counts at once, in a takeover, a read or a resync | `a_write_survives_the_unwitnessed_loss_of_the_last_batch_on_the_controllers_disk`, for each |

Two scenarios first passed without their fix. One handed the role to the writer itself, which reserves
nothing, and one restarted the rotten replica, which replayed the block from its log. The retention scenarios
now wrap that log before the block rots, so that one restarts every host again.
