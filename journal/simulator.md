# The simulator

## Design

- **Imperative scenarios over one `World`.** A scenario is straight-line code that drops, holds or
  duplicates messages and runs until a condition. The randomized runs use the same calls.
- **Two disks behind one trait object.** `MemoryStorage` never loses anything, so the model keeps a
  live and a durable copy with a log between them, and a crash keeps any prefix. The engine turned out
  to cost only about twice as much per seed (43 against 21 ms of CPU, on a busy machine).
- **Invariants from the storage seam.** A wrapper sees every append, commit and sync, so "durable on a
  majority before it is acknowledged" fails at once, and needs no lucky power loss afterwards.
- **Deadlines for unanswered writes.** A plain linearizability check lets such a write land at any
  later time, which is exactly what a zombie does. `fencing.rs` bounds it by the successor's first
  acknowledgement. The checker of `qvol check` does the rest, except reads of zeroes, which are not
  distinct values. Those are checked one at a time, which is sound but not exact.

## Bugs that it found

Each has a scenario. The seeds are in `tests/failed_seeds.txt`, but a seed's run changes with the code.

| Seed | Effect | Cause | Fix |
|---|---|---|---|
| 3357 | **Data loss** from one rotten block | A learner copied (version, corrupt), the change finished, and the only intact copy was deleted | The learner waits up to 60 s for the repair |
| 1996 | **No quorum for good** after one wipe and a power loss | Joint began while the learner's config was in memory only. After the power loss it was pending, without a vote | Joint waits for the learner's acknowledgement |
| 14824 | **No quorum for good** after a rollback and one more loss | Late evidence of a rollback also disqualified replicas created since | Replicas created by the running process are spared |
| 60 | A poll never ended | The refusals of a move were cleared on each pass, so it asked its own full host for ever | Keep them while a call is pending |
| 4177 | A three-host cluster stayed degraded | A wiped host has no peers, sends no heartbeats, and counted as down | The lost replica's host is always a candidate |
| 28000 | Not writable in 10 s | Every acknowledgement that had waited for a stalled disk added its wait to the lease | Cap the extension |
| 188 | Not writable in 10 s | An attachment asked only members that the volume had left | Use the catalog too, and ask other hosts after 2 s |
| 759 | Scrub repaired nothing | The repair's read came from the engine's block cache | A checksum failure evicts the block |
| 41182 | Not writable with a majority | A removed replica started the host's candidacy, with a config that lacked its successor on that host | Only the newest replica starts one |
| 15756, 43228 | I/O failed inside the volume | After 1 s without a controller, a handshake announced a member's size, which was uncommitted or outdated | The handshake waits. Marking the uncommitted part in the config, tried first, fixed only the first seed |
| 58801 | EPERM for the only writer after a 20 s outage | A restarted frontend counted the time without a quorum as waiting for its predecessor | A gap in statuses restarts the wait |
| 118788 | **Data loss** from two different rotten blocks | One, under a large tail entry, condemned its whole replica at a restart | The entry stays without its data |
| 218102, 246858 | Not writable in 10 s | A restarted node asked no stranger for 10 s, to spare a large fleet handshakes, and its cached hosts were all down | The delay is 50 ms per host. It remains a limit above 100 hosts |
| 260312 | **A lost write** after rot in the last batch on the controller's disk | Nobody had witnessed that batch, and the replica formed a quorum with the one whose copy was deferred | The other two replicas are preferred |
| A scenario | An extra takeover | The new epoch ignored the promise that had been refused | Remember its number |

Only seed 260312 has violated linearizability. The first version of the core passed 98% of the seeds.

Wrong guesses: three seeds with a write that hung looked like a lost patch in the controller, and were
a link that the simulator had marked up at one end only. Seed 37115 was the simulator damaging a second
replica, and 55280 a damaged table that nothing had read yet, so the run now scrubs first.

## Runs of 100,000 seeds

Seeds 0 to 99,999, on 10 threads of a busy machine.

| Run | Failed | Wall time |
|---|---|---|
| First, before metadata rot and bursts were added | 7 | 6 min 49 s (57 min of CPU) |
| Second, ended by its timeout after at least 90,000 | 7 | 11 min 40 s |
| Third | 1 (seed 58801) | 12 min 30 s |

The third covered 640 simulated hours, 4.0 million faults, 60 million writes, 94 million reads, 929,149
epochs and 150,796 changes of voters. In the 75,986 seeds with a majority and no handover, the volume
was writable after a median of 3.00 s (mostly `writer_timeout`, for a writer whose node stayed down) and
at most 7.43 s. After the fix for seed 58801 only the fixed and the failed seeds were run again.

Later runs used fresh seeds, on 12 threads, without the exceptions for handovers and leftover replicas.

| Seeds | Commit | Failed | Longest wait after a majority returned |
|---|---|---|---|
| 100,000 to 129,999 | 92fd203 | 118788 | 7.03 s |
| 200,000 to 299,999 | 63a3f3d | 218102, 246858, 260312 | 7.79 s, in the seeds that passed |
| 300,000 to 359,999 | cca296a | None | 6.83 s |
| 400,000 to 499,999 | bba7c93 | None | 7.00 s |

The last took 6 min 44 s (79 min of CPU), and covered 638 simulated hours, 4.0 million faults, 60 million
writes, 94 million reads, 873,346 epochs and 152,427 changes of voters.

## Where a check was narrowed

Each of these first failed a seed, and is behavior that the design asks for.

- A partial write to a rotten block waits for the intact copy, and so does the next writer.
- Any change of writer may explain an EPERM. This hid a fault in readers; see [audit.md](audit.md).
- An invitation of a client that has just left may still move the controller; counting starts 200 ms later.

Two more, 20 s added after a handover and a leftover replica after two disks that forget, were defects
of the product. They are fixed and the checks restored; see [known-limits.md](known-limits.md).

## Breaking each rule

Each rule was disabled by an edit to a scratch copy of `qvol-core`. At first no scenario caught 9 of
them, and scenarios were added or tightened until one did. The last column is from an earlier mix of
faults, and is empty where it was not run. It shows why the scenarios exist: random faults miss most
of the membership and takeover rules.

| Rule | A scenario that fails without it | Scenarios | Seeds of 1,500 |
|---|---|---|---|
| Writes below the watermark are rejected | `a_late_copy_of_a_retried_write_is_rejected` | 1 | 34 |
| A request number is appended once per epoch | `a_late_copy_above_the_watermark_is_not_appended_again` | 1 | 0 |
| A frontend has one write to a block in flight | `a_retry_never_overwrites_a_later_write_to_its_block` | 1 | 1 |
| A partial write builds on every appended entry (with the rule above: either suffices) | `a_sector_write_builds_on_an_uncommitted_write` | 7 | 478 |
| Only durable completeness ends the joint step | `a_learner_that_is_complete_only_in_memory_does_not_replace_a_voter` | 2 | 0 |
| A replica applies its tail before it reads | `a_merged_read_includes_a_write_whose_commit_no_survivor_heard_of` | 16 | 1482 |
| A lone replica answers only if complete | `a_controller_crash_plus_the_loss_of_any_replica_loses_no_write` | 6 | 86 |
| Replies count together under one config | `replies_under_different_configs_are_no_quorum` | 1 | 0 |
| A stale replica reports no holes | `a_stale_replica_does_not_report_a_missed_write_as_a_hole` | 1 | 6 |
| A corrupt block wins over an older one | `an_older_version_never_stands_in_for_a_corrupt_one` | 2 | 0 |
| Resync copies (version, corrupt) | `an_older_version_never_stands_in_for_a_corrupt_one` | 2 | 1 |
| A discard wins a merge by version | `a_discard_wins_a_merge_against_older_data` | 1 | 3 |
| A successor's barrier is its cut | `a_successor_leaves_joint_only_past_its_cut` | 1 | 0 |
| Joint needs a majority of the next voters | `an_entry_needs_the_quorum_in_force_when_it_commits` | 4 | 0 |
| Joint needs a majority of the old voters | `a_write_while_joint_needs_a_majority_of_both_sets_of_voters` | 1 | 39 |
| An uncommitted step needs both configs' quorums | `an_abort_needs_the_joint_quorum_until_its_config_is_stored` | 1 | 0 |
| Joint starts only with a complete learner | `an_incomplete_learner_costs_no_availability_and_can_be_aborted` | 3 |  |
| Joint starts only with the learner's config durable | `a_learner_without_a_durable_config_gets_no_vote` | 1 |  |
| A learner waits for corrupt blocks to be repaired | `a_move_keeps_the_voter_with_the_only_intact_copy_until_the_block_is_repaired` | 1 |  |
| A replica is deleted only by a stamp at least its own | `a_delayed_config_from_before_a_replica_joined_does_not_delete_it` | 1 | 6 |
| A replica is deleted only by a committed config | `a_replica_stays_while_the_config_without_it_is_uncommitted` | 2 | 0 |
| Resync completes through the index fixed before it | `a_resync_completes_only_through_the_index_fixed_before_its_scan` | 1 | 0 |
| A lone resync source is complete | `a_learner_that_is_complete_only_in_memory_does_not_replace_a_voter` | 2 | 1 |
| Stale resync sources form a quorum with the target | `a_controller_crash_plus_the_loss_of_any_replica_loses_no_write` | 2 | 1 |
| An entry below the pruned history is invalid | `an_entry_below_the_pruned_history_is_never_applied` | 1 | 0 |
| The history is pruned only below a complete quorum | `the_history_keeps_an_entry_that_a_quorum_still_needs` | 1 | 0 |
| Adopting a config drops invalid entries | `an_entry_below_the_pruned_history_is_never_applied` | 5 | 51 |
| A replica adopts an epoch's config before it accepts | `an_entry_below_the_pruned_history_is_never_applied` | 3 | 571 |
| A node never reuses an epoch number | `a_node_that_takes_over_again_on_old_pre_votes_uses_a_new_epoch` | 2 | 0 |
| Stamps compare by epoch first | `the_higher_epoch_wins_over_the_higher_generation` | 1 | 0 |
| A takeover follows newer configs | `removed_members_that_return_are_no_quorum` | 1 | 0 |
| A takeover needs a quorum of promises | `an_entry_below_the_pruned_history_is_never_applied` | 8 | 404 |
| A takeover recovers the tails | `a_controller_crash_plus_the_loss_of_any_replica_loses_no_write` | 24 | 1245 |
| A takeover recovers only valid entries | `a_takeover_recovers_no_entry_that_an_earlier_one_cut_off` | 1 | 0 |
| Nothing is served before the cut is on a quorum | `a_recovered_entry_is_invisible_until_a_quorum_has_stored_it` | 1 | 122 |
| The cut is no commit index before then | `a_recovered_entry_is_invisible_until_a_quorum_has_stored_it` | 7 | 476 |
| A promise rejects the old epoch | `a_promise_stops_the_old_controller_before_the_new_config_arrives` | 2 | 4 |
| A promise is saved | all | 65 | 1500 |
| A promise is sent after its sync | all | 65 | 1500 |
| An entry is acknowledged after its sync | all | 65 | 1146 |
| A commit needs a quorum | all | 65 | 1500 |
| A lost replica's acknowledgements do not count | `the_acknowledgement_of_a_replica_that_is_then_lost_does_not_count` | 1 |  |
| A quorum confirms the epoch for a read | `a_zombie_does_not_overwrite_its_successor_or_serve_a_stale_read` | 2 | 6 |
| The confirmation starts after the read | `a_confirmation_that_was_requested_before_a_read_does_not_count_for_it` | 1 | 0 |
| Only the writer's attachment writes | `a_delayed_write_of_a_displaced_frontend_is_rejected_under_the_same_epoch` | 1 | 3 |
| The writer changes after its entries commit | `the_writer_changes_only_after_its_entries_are_committed` | 1 | 1 |
| The writer changes by compare-and-swap | `a_delayed_acquire_does_not_take_the_volume_back` | 1 | 0 |
| A displaced attachment fails its requests | `a_client_that_was_replaced_elsewhere_gets_errors_on_the_zombie` | 3 |  |
| A displaced client stays fenced | `a_superseded_client_that_reconnects_and_resends_stays_fenced` | 1 |  |
| A closed connection starts no write | `a_queued_write_of_a_closed_connection_never_starts` | 1 |  |
| A handshake waits for closed connections' writes | `a_handshake_waits_for_the_writes_of_a_closed_connection` | 1 |  |
| Activation creates no replica | `a_delayed_create_does_not_revive_a_wiped_voter` | 1 |  |
| A witnessed rollback stops the votes | `a_rolled_back_disk_does_not_vote` | 2 |  |
| A restarted node asks its peers first | `a_rolled_back_disk_asks_its_peers_before_it_confirms_an_old_epoch` | 1 |  |
| A contradicted promise is void | `a_promise_that_another_member_contradicts_is_void` | 1 |  |
| A rollback spares later replicas | `late_evidence_of_a_rollback_spares_a_replica_that_was_created_after_it` | 1 |  |
| A damaged replica stops voting | `a_replica_whose_sync_lost_an_entry_does_not_acknowledge_it` | 1 |  |
| Liveness: skipped members get needed entries | `a_skipped_member_gets_the_entries_that_the_quorum_needs` | 1 |  |
| Liveness: leases report progress | `a_controller_that_hears_a_quorum_but_cannot_commit_is_replaced` | 1 |  |
| Liveness: a member relays for a cut-off frontend | `a_writer_that_cannot_reach_the_controller_is_served` | 2 |  |
| Liveness: a grace period follows a promise | `candidates_do_not_preempt_each_other_while_syncs_are_slow` | 1 |  |
| Liveness: the controller prepares above a stray promise | `the_controller_prepares_above_the_promise_of_a_failed_candidate` | 1 |  |
| Liveness: a slow sync extends a lease by a bounded time | `a_replica_votes_promptly_after_a_long_disk_stall` | 1 |  |
| Liveness: unanswered hints lead to other hosts within seconds | `an_attachment_finds_a_volume_that_has_left_every_member_it_can_reach` | 1 |  |

One edit is caught by nothing: leaving joint without a majority of the next voters past the barrier,
while still requiring the incoming voter to be. With one voter changed at a time, that voter and the old
majority's remaining member already are such a majority, so the condition is redundant.

## Faults that the seeds left out

300,000 seeds passed on 0.1.0, while directed tests lost data. The seeds were built to pass: a rollback waited 3 s for its
witnesses, only one replica lost state at a time, all clients were alike, and one handover switched the fencing check off.

- **The damage log, not the plan, grants allowances.** The old checks asked "is this fault in the plan?", which excuses
  everything once every seed has the fault. Now an error needs a recorded event that explains it. A replica that a node
  calls intact after its start is held to every promise.
- **Disk faults are a second stream,** 5 to 40% of the faults. In one list with the others they would have crowded out
  the seeds that have only two or three kinds.
- **They are aimed.** Most follow an acknowledgement, restart the node within 300 ms and delay a witness. Even so, only
  about 1 engine seed in 700 lost a write on 0.1.0's WAL.
- **Overlapping losses are confined to a quarter of the seeds.** A volume with two voters in doubt tests nothing until the
  operator acts, and the other seeds can assert that no majority is ever lost.
- **A fence is checked for each client.** Each acknowledged write of another client, and each handover that is done, bounds
  the client's writes, unless a handover that can still take effect names it.
- **A recovered volume inherits its parent's writes:** those that an intact source stored as certain, the rest as possible.

On the old code (`d2f696c` without markers, for the disk; `4230f78`, with one client fault at a time):

| Fault | Seeds | Failed | First seeds |
|---|---|---|---|
| Disk faults, on the engine: a lost write or diverged replicas | 4,000 | 14 | 10411, 10664, 10771 |
| The same run: one failed read puts replicas in doubt | 4,000 | 219 | 10027, 10301 |
| The same run: no majority, mostly from those | 4,000 | 327 | 10000, 10063 |
| No client fault | 1,000 | 0 | |
| A second guest, often on the same frontend | 1,000 | 139 | 4, 30 |
| Writes that a proxy delays | 1,000 | 23 | 19, 70 |
| Handover | 1,000 | 178 | 8, 11 |
| A silent client | 1,000 | 44 | 9, 30 |
| Migration with one ID | 1,000 | 87 | 9, 16 |
| Delete | 1,000 | 0 | |

The checks of commands need their outcomes, which 0.1.0 lacks, so those were tried by removing one rule from the new code:

| Rule removed | Failed, of seeds 2,000 to 2,999 |
|---|---|
| Markers | 7 |
| A damaged last batch is no torn one (engine) | 6 |
| Old table and block files are noticed (engine) | 12; 1 before half of the partial restores took just those |
| The connection floor | 19 |
| Plain clients are probed | 22; 0 before a fault held a connection's *first* writes |
| A handover fences | 21 |
| A fence matches another view of the same process | 13 |
| A pinned id is obeyed | 47 |
| Commands compare the config version | 116 |
| A delete needs the writer gone, even if it is not connected | 1 |
| A refused recover counts its refusal | 5 |
| A machine under a dead host's name is another frontend | 2; 11 of 4,000 |

Bugs that the seeds found in the new code:

| Seeds | Effect | Cause |
|---|---|---|
| 108193, 106243 | A recover that had *failed* was applied later | The source's disk forgot its count of refusals. The command now names the source's process |
| 102335, 103478 | A recovered volume kept two voters for good | A leftover replica made hosts its node's peers. They sent it no heartbeats, and counted as down |
| 20 | A corrupt last block of less than 4 KiB could never be overwritten | Each write to it was a patch |
| 1084, 419812 | Each learner waited 60 s after a recover | A salvaged table page was corrupt past the volume's end too. The first fix created one more page there |
| 210416 | A recovered volume was healthy with a voter that stored nothing | The source had a record and no data |
| 10027563, 10178988 | A volume could neither elect a controller nor be recovered | Recover counted the majority in a config that only a replica in doubt held |
| 306533, 403370 | A standalone frontend did not find a volume in 10 s | It asked the host after a random id, which is almost never one whose id closely follows another's |

Wrong guesses: seed 325 looked like a fenced client that wrote, and was a plain client that had moved to the others' frontend.
Seed 615373 applied a plain client's held write after that of a guest on the same frontend: the node cannot tell that client
from a live one that waits for the role, so the check now demands the order only across frontends and for later connections.
Seed 1460 looked like a stuck learner, and was a table page whose reads the engine repeats for 10 s.

A seed costs 10% more: 600 seeds took 35.6 and 34.7 s of CPU, against 31.9 and 31.6 s, alternately on a busy machine.

## Staleness

`a_majority_with_a_member_100_gib_stale_serves_every_write` (ignored; 2 minutes in a release build)
writes 100 GiB that one replica misses, on the model disk. In virtual time the volume was writable 0.50 s
after that replica returned, and 1.05 s after the complete one was lost and the third returned. The test
run does the same with 2 GiB, and with 64 MiB on the engine.

## Four runs of 300,000 seeds

| Build | Failures | Causes |
|---|---|---|
| 7420cf1 | 25 | One wrong read: a recovered replica whose table was newer than its checkpoint read differently before and after its sweep, so its learners copied other data. The rest were stalls, above all from a biased sample of hosts |
| 53489db | 3 | Two needless divergences, which ended once a WAL gap was stored; a restored source that called its done recovery failed |
| 2d19a71 | 2 | Both the simulator's: it forgot a config's acknowledgement when that disk lost state, and trusted a declared copy before the declaration was durable |
| The same product and seeds, with those two corrected | 0 | |

Each fresh range found something that the one before had not, so the last row does not show that the next range is clean.

The fleet's `outage` starts 3 replacements on 600 hosts with seed 0, against a target of 0. On 120 hosts, 2 of 24 seeds start one, and so do 2 of the 22 seeds that
0.1.0 completes; the other two fail 0.1.0's check that complete replicas are identical, which was not traced. By reading, the scenario's `replace_delay` of 8 s
ends for the first rack just when the second loss becomes visible.

## After the split of gateway and shard

| Build | Seeds | Failures |
|---|---|---|
| 3381469 | 56,000 from about 20,100,000 | 5 |
| e17db14 | 168,000 from 21,000,000 | 5 |
| With the fixes of the first four rows below | 24,000 from 21,200,000 | 0 |
| 52114fd | 300,000 from 22,000,000 | 1 |
| The same, with a fix for 22006086 | 114,000 from 23,000,000 | 1, which 52114fd has too |

None was a lost write or a wrong answer.

| Seeds | Effect | Cause | Fix |
|---|---|---|---|
| 20117100 | No write within 10 s | A namesake reported a voter lost, which lasts for the epoch. Late replies of the dead third voter kept the controller's lease | A new epoch, if a lost voter answers as intact while a confirmation is overdue |
| 21072626 | The same | Late duplicates of a dead controller's leases renewed the lease, and tripled it | Leases carry `sent_at`; duplicated and overtaken ones are ignored |
| 20116362, 20135154 | A start failed | Mapped checkpoints without the format and space files were opened as sparse | The checkpoint's version decides |
| None | Each table read across an unreadable, unused page took 10 s | Found as a wrong guess at the next row | Such a read is repeated without the unused pages |
| 20130900 | A query never ended, and the replica stayed intact | Each write-back of the extent made the 10 s of retries of an unreadable table page obsolete | The repeated read of that page has only the short retries |
| 20132234 | An unexpected `Corrupt` | The simulator: rot in both checkpoint copies destroyed the last copy of a tail's block, and it recorded no loss of blocks | It does, only if both copies are hit |
| 21015334, 21121508, 21166685 | A lost majority | The simulator: it moved a directory as cleanly stopped, on the marker of an earlier start | The shutdown itself must have recorded a clean stop |
| 21129831 | A deleted volume kept its replicas | The simulator: two voters were in doubt before any host knew of the commit, and its operator declared no copy exact | The operator does; every replica must still go |
| 22006086 | No controller, with a majority | A candidate heard a stale voter before its own shard, adopted that older config, and so never asked its own replica again | It keeps asking the members of its initial config |
| 23014297 | A requested scrub left a rotten block | The request went to a pending replica of the volume on the same disk, and not to the voter | Every intact replica of the volume is scrubbed |

A lease that is delayed for seconds, and is neither duplicated nor overtaken, can still add up to 3 s to the failover that follows it.

With all those fixes, the 300,000 fresh seeds from 24,000,000 passed.
