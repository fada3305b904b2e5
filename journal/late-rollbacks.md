# Replicas in doubt, and rollbacks that are found late

## Problem

Version 0.1.0 waited 100 ms for a third voter whenever a quorum needed a restarted replica, and then guessed. With the
other holder paused for 3 s it served old data. The stamped WAL and the marker now give local evidence, so that wait is gone.

One case remains: a rollback that takes the marker with it while every witness is away. No protocol can see it. Version
0.1.0 made its aftermath worse than it had to be, and each of these was reproduced in the simulator:

| After the only holder A returned | Cause | Now |
|---|---|---|
| Unavailable, with all hosts up | A diverged, and its evidence disqualified B | B keeps its vote if it has been complete under a new epoch since the rollback |
| The same, if A had the higher epoch | The candidate took A's config, and dropped the promises of B and C | Diverged promises that are a quorum of their own history win |
| Replicas of a second group were deleted | Removal compared only stamps | Removal compares the history, which tombstones now keep |
| A complete replica with an old block | Nothing compared replicas | The scrub does |

## Options

**When a replica becomes `Diverged`.** At the first contradicting config, as before, a resumed controller with a higher
epoch condemns both replicas of the majority. Waiting for a lease with progress fails too, because a paused controller
still believes in its quorum. So the replica only refuses that epoch, and the condition becomes durable when a committed config removes it.

**Restoring the lost writes by preferring A's history** when the majority has written nothing. Not built: reads have
already returned the old data, so the operator should choose.

**How the scrub compares.** Through the controller, it would move all data over the network. Pushing digests has no
backpressure. So the scrubber asks the next voter for its versions and checksums. That doubles the scrub's reads, because the storage
has no query for metadata alone. Each list carries the complete index from before its read, so concurrent writes are no difference.

**A committed tail after many takeovers.** Never pruning for an absent replica is unbounded. Freezing a copy of the history
at a takeover is wrong, since a later takeover can cut its uncommitted end. Only pruned epochs are final, so those are archived. A candidate
cannot tell an absent third voter from a slow one, so it archives for both, and the controller removes the archive.
Pruning in steps of 9 epochs makes that extra config change rare.

## What failed

- The first version read only the applied blocks of a replica in doubt. A commit index is not synced, so after a power loss
  the block is usually back in the tail. The request now carries the config and the commit index.
- Retaining a lost voter was not enough. A delayed `Lost` from its time as a member released it, and deleted the only copy.
  Only `NoCopy`, the answer to a read, releases it now.
- A replica acknowledged a recovered entry whose own copy was unreadable, and kept the corrupt block until the next scrub.
- The commit index alone does not show divergence. It can fall between an archive and the history, and the replica then served
  its own data. A damaged replica skipped the check, and one with a higher stamp never reached it, so both repaired the
  volume with diverged blocks. Now the archive's ends are compared too, and so is the version of each block in a repair.
- Only a gap in the WAL can separate a replica's config from its commit index. Exempting all damage deleted a diverged copy.
- A tombstone without the config's events was a second config with the same stamp. It stopped the volume on a retained replica's host.

## A holder that looks merely stale

The history check missed three holders, and `only_copies.rs` reproduces each: the write is only in the tail; the holder was
replaced, and its commits are in the history or were pruned from it; the holder has lost a WAL batch itself.

| Option | Verdict |
|---|---|
| Keep every replica that drops a tail entry, or was replaced while absent | Rejected: most controller crashes, and every dead host that returns, would keep a replica for good |
| Set dropped entries aside | Rejected: they are no volume that `recover` could serve |
| Compare each removed replica's blocks before deleting it | Rejected: two more full reads for each move, and it misses the tail |
| The rolled-back host tells the holder | Rejected alone: the controller's config reaches the holder first |
| **The config carries the evidence, and the holder decides when it is about to discard something** | Chosen. No race, no timer, and nothing is kept unless a rollback is proven |

One surprise: when the stale voter had learned the commit index, the takeover itself can prove the rollback. Every committed index
is on a quorum, in a tail or applied, so a gap in the union of a quorum's indexes is lost state.

**What cannot be told apart.** Let A append entry e and lose power. In history 1, e never reached B. In history 2, B stored and
acknowledged e, the client got its reply, and B was then restored to its state of history 1. Suppose that no host has durably recorded a later
position of B, and that A's commit index is not durable. A's reply needed no further sync, so every disk is bit for bit the same in both histories, and any
rule acts alike in both. History 1 is an ordinary crash of a controller under load. Keeping A there keeps a replica for each such crash, and only a second
sync before each reply would separate the two. The same holds while the only witness is unreachable, since A cannot wait for every host.

A recovery is the same case. "Never received, then restarted" and "done, then restored with its marker" leave the same disk, so the outcome is
*superseded*, whatever the marker says. Only a record that the earlier process refused the command, or obeyed another, proves *failed*, so the replica stores
the version that its last decided command expected. Two scenarios that lose that record expected *failed*. They now check that the command has no effect.

**A WAL gap** can take a config and leave the commits that followed it. The replica then has the config of epoch e and commits past the end of e, exactly
as a holder of lost writes does, and blocks carry an index but no epoch. Keeping every such replica at its removal was tried. Seed 14012412, one of 18,000, kept one
after a partial restore with no rollback of a voter, and on a real disk that would be each volume that had a takeover in the lost range. So such a replica is kept only on
the evidence above. Only its blocks' contents, or the epochs of the entries that the storage replayed after the gap, could tell more.
The latter [is now done](bugs/holder-with-wal-gap-is-deleted.md).

**Bounds.** A config cannot keep every absent voter's archive. Beyond the bound, a holder was first deleted, and is now kept and reported, with or without a rollback. With a bound of two,
a host that missed three replacements of one volume raised a false alarm, so it is eight. An archive has about 17 epochs, and exists only once the history was pruned.

## Not built: a learner that takes over the blocks of a replica in doubt

A replacement copies the whole replica, one volume at a time if space is short. Taking over the blocks needs three things
that do not exist: moving a replica's files to a new id atomically, a resync that sends versions first, and storing a
*lower* version, since a diverged block can have an equal or higher one. The source would still read everything, for lack of a
metadata query. It would also consume the copy that repairs and `qvol volume recover` may need, before the learner is complete.
