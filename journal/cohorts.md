# Evidence of a rollback describes votes

## Problem

In 0.2.0, markers and witnesses kept a position of the *disk*, and every start or learner advanced it. So a start on a copy, or an old machine that booted,
disqualified the original. Aliases suppressed that, and so hid reverts. Former positions, a substitute position for a lost marker and `has_served` each patched the
previous patch ([1](bugs/start-on-copy-disqualifies-original.md), [2](bugs/machine-revert-after-restore.md), [3](bugs/machine-revert-after-lost-marker.md),
[4](bugs/unserved-boot-disqualifies-original.md), [5](bugs/admitted-old-machine-disqualifies-successor.md)). Six regression cases still failed, and one of them lost a write.

## The rule

Only a vote advances evidence, and only that of the voter's cohort. `docs/rollbacks.md` has the details. A model of one cohort searched 11 steps of restores, swaps, marker losses,
reboots and starts (1,036,723 states), with no avoidable miss and no false doubt. Each simpler rule that failed there is a scenario of `rollback_evidence.rs`.
A second model showed that no quorum rule closes the remaining case and keeps P4, so none was built.

The model has no encoding, no bounds and no upgrade. These were decided here.

**Which cohort a new replica gets.** The model's rule is one cohort for each start. A host that starts 300 times and gets a lasting replica each time then has 300 cohorts on each of 8 disks.
At about 125 bytes for a stored stamp, that is 300 KB in a record of 64 KiB, which every peer rewrites each second, and no cohort with replicas may be evicted.
But a new cohort is only needed so that a replica's votes do not disqualify an *idle* cohort on another copy of the disk. If a cohort has voted in this start, that has happened already,
and the new replica is one more member, which the model covers. So a busy disk keeps one cohort for life, and its heartbeats are as small as before. With four intact cohorts a replica joins an idle one.
That can only cost a rebuild, and only if an old machine that no witness contradicts gets a replica. After 300 such starts a heartbeat has 4 stamps.

The cost: a cohort's late evidence also reaches a member that joined after the rollback. So each replica records the first boot whose stamps apply to it, as in 0.2.0.

**The stamp after a restart.** Saving the node record at each vote would make an acknowledgement dearer.

| Option | Outcome |
|---|---|
| Save the stamps once a second | After a power loss, the node would know less than it has recovered, and miss a snapshot from that second |
| The record names the cohorts that voted in the last start, and their stamp is the recovered position | Chosen. One record for each cohort and start. A snapshot taken after the last vote of a start can then count as lost once the node has restarted |
| The same without exception | Wrong: a damaged WAL recovers a position one ring ahead, so a torn copy would disqualify its original. A start that finds damage keeps position 0 |

**The marker.** A sector for each cohort makes the file 20 KiB. The idle probe reads a file's first and last block, so bad blocks between them would go unseen, and the page cache writes whole pages anyway.
A record of 64 bytes lies within one sector, so it is as atomic, and 63 fit in one block.

**40 cohorts, not 64 empty ones.** 8 disks of 40 cohorts, with 3 unchecked stamps for each of 4, are 416 stamps. A witness record holds 448.

## Holes that the model does not show

| Hole | Rule |
|---|---|
| A witness disqualifies a reverted machine. A later peer sees only the machine's own stamps, and the machine is reverted again | A node adopts its witnesses' stamps. The model's ideal observer leaves them out. `repeated_reverts` has the case |
| The marker is lost, a start on a snapshot creates a new one, and the snapshot is restored in place again. The alias had covered that | A marker vouches for no directory whose last start precedes it |
| An evicted cohort's backup meets no stamp | Eviction raises that same bound |
| A start no longer advances the marker, so a power loss within 2 s of the first vote would hide a backup of any age | A cohort's first stamp of a start is synced before its reply |
| A replica that keeps its vote after late evidence stays in a contradicted cohort, and every candidate drops its promise | Its first boot moves past that stamp, and its promise leaves out the earlier boots |
| A damaged WAL has lost a cohort's stamp. One of the current start would let a torn copy disqualify its original | The substitute names the oldest start |
| A witness drops a superseded stamp while the verdict is not durable | The shard publishes its check only after that sync |

## A spared replica must stay in its cohort

The first version moved a replica that kept its vote after late evidence to a new cohort. A review found that this loses a write. After two reverts, the witness of the first can
answer before the witness of the second, whose stamp then names a cohort that the replica has left. The replica voted although that witness was up, and a read returned the old block
(`repeated_reverts.witness_of_earlier_revert_answers_first`). 0.2.0 had a scenario for this order, but its port used an unrelated cohort as the earlier evidence, so it could not fail.

A list of former cohorts would need a bound, and each promise would carry it. A first boot for each replica is one number, which 0.2.0 already stored. Only a replica that this
process has created still moves, if another copy of the disk has a later start: no rollback can have affected it, and its votes could not raise that stamp.

## The verdict on a superseded stamp is a vote

A second review lost a write with two restores and a live witness. After the first, another volume of the cohort voted, which superseded the write's stamp. The witness returned, the replica
became lost, and the witness dropped the stamp as checked. The verdict advanced no stamp, so a restore to just before it made the replica intact again, even with both markers in place
(`a_restore_does_not_undo_the_verdict_on_a_superseded_stamp`).

| Option | Outcome |
|---|---|
| Every verdict is a vote | An old machine that boots would disqualify its successor |
| A contradicted disk never publishes its check | Stale stamps would occupy the witness's three unchecked entries for 64 starts |
| The verdict is a vote if the disk holds a later vote of the cohort than the stamp | Chosen. An old machine lacks its successor's latest stamp, so it casts none. If the successor has not voted yet, late evidence can cost it a rebuild |

One case stayed open, until the change at the end of this file (`a_check_by_one_fork_does_not_clear_the_evidence_against_another`). A fork that also lacks the superseding stamp casts no vote, and the witness still drops the older one.
The heartbeat would have to say which of its stamps the disk holds.

## Checks

Eleven rules were each broken in turn, in a temporary build, and `rollback_evidence.rs` failed for every one: positions as a plain counter, a marker that is overwritten, only intact cohorts published,
a stamp dropped at deletion, no runtime marker, no adoption from witnesses, no bound for a new marker, a start that votes, one cohort for each disk, no sync at the first vote, and no recovered position.
Two more scenarios fail if a damaged start keeps its recovered position, or if a check is published before its verdict is durable.

Saving one stamp to both markers takes 2.2 to 2.3 µs, against 3.6 to 3.8 µs for the one JSON marker of 0.2.0 (medians of 100,000 alternating saves, 5 runs, the dev profile, on a loaded machine).
The acknowledgement has the same size, and its witness no longer allocates. A cohort's first vote in a start adds one node record and one sync of the marker.

## The upgrade

The disk's id and each alias become cohorts, so the old markers and witness records are stamps as they stand. Intact replicas go under the published id, and copied ones under the disk's.
0.2.0 applied the marker of any id to each replica that was old enough, so the first start repeats that check once. `upgraded_evidence` runs the released binary.

## The runtime marker

`/run/qvol-state` under systemd. A node that is run by hand uses `/dev/shm/qvol-UID`: `XDG_RUNTIME_DIR` differs between a login, `sudo` and cron, and a marker that the next start does not find is useless.
The subdirectory is named after the host and its cluster's id, because tests and `qvol dev` run several clusters on one machine. It was first named after the path of the NBD socket,
so a restore that came with another path lost a write (`rollback_while_holder_crashes.moved_socket`). The path of either directory would fail in the same way. Tests that run one host on two machines set the key.
Version 0.2.0 ignores it, so after an undone upgrade it is still there for the next. The volumes have continued by then, so they keep their replicas, and report `state_lost`.
It does not stand in for a missing state marker: nothing shows that it is complete.

## A bad sector in the marker

An unreadable marker kept the disk closed for ever. At the third attempt it now counts as missing, if the catalog's copy on the same disk is readable. The replicas are then in doubt, and the file is replaced.
A short error, or the outage of the whole state disk, still costs no replica.

## Later changes

**A fork that lacks the later stamp clears nothing.** The heartbeat now names the cohorts whose published stamp the disk lacks, and a witness drops no stamp of those.
If the disk holds the later stamp, it either holds the dropped one too, or its check has cast a vote. Every fork that lacks the dropped stamp then lacks a kept one.

**Aliases share their evidence.** The upgrade had applied the marker of each id to all replicas once, but a witness's record of another id only to that id's cohort.
The history now keeps the aliases of 0.2.0, and a lost stamp of any of them applies to all, as it did in that version. This replaced the one-time check.
`upgraded_evidence.rollback_to_copy_before_upgrade` failed before.
