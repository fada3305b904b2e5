# Commands that arrive late

## Problem

In 0.1.0 a delete held only a name, and a recovery only a replica id. On real processes, a request that had waited in a paused node
deleted a new volume of the same name, a delete that had failed was adopted by the next takeover, and a recovery that had failed
replaced a volume that had healed. A recovery also deleted every other copy, and once that was the only one with the last writes.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Who reads the version | The serving node: it may be the one that is late | The client. One function runs the loop over HTTP, and within the node for requests that give only a name |
| A refusal that depends on open sessions | Answering at once: a retransmitted copy succeeds after the client closes | Commit an empty config first |
| Reading the version | The controller's `has_progress`: it lasts a second after the majority died | A confirmation round, as for reads |
| A forced delete that waits in the store | Fence and delete when the majority returns: the guest may have written in between. The last index of the copies that answer: a takeover can give an uncommitted index to a later write | Their commit index, checked by the controller when it proposes the deletion. It errs towards keeping the volume |
| Deleting copies that have no majority | A tombstone: it spreads, and would delete a majority that is only cut off | Each host deletes its own copy under the recovery's rules, and the store's tombstone only frees the name |
| An atomic recovery | Marking the replica lost first, as 0.1.0 did: a crash then costs the old volume a voter | Save the new record first, with the index that the start completes it to |
| How a refusal lasts | A durable count, as designed: in 1 of 700 simulator seeds, rot or a restore took it back, and a delayed copy of a failed recovery was applied. The source is often the very disk that forgets | The version includes the host's incarnation, so the count stays in memory |
| Whether a leftover may be recovered | The serving node's catalog: it is the one that missed the deletion | Any host's tombstone or the store's refuses; any disagreeing catalog demands `--id` |

## What failed

- The confirmation round changed the order of simulated replies, and `a_writer_that_cannot_reach_the_controller_is_served` then took
  2.1 s. It had passed by luck: the frontend relayed through whichever member answered last, and kept a dead relay for a second.
- The first rule for when the operator must choose a copy looked at commit indexes. A replica that is killed just after a write has
  that write only in its tail, with a commit index of 0. The rule uses last indexes.
- The source's probe counts time without pauses, so a pause near its end left no time to hear a majority that had returned. A pause restarts it.

The review then found these, each with a test that failed first:

- A command by plain name ignored a listed volume whose hosts were down, taking it for an outdated catalog entry. After a recovery,
  `delete vm` so deleted the old volume, which had returned. Such a command now needs `--id`.
- Only the copies in an abandonment's plan were compared, so a late plan without copies freed the name of a volume that served again.
- Whether the source had diverged was read when the recovery fired. One that was planned without a majority so fired while a majority
  served. That flag is now part of the version.
- The reconciler remembered an abandonment as a deletion, and wrote it back as one if the store lost the tombstone unnoticed.
- The survivor's last index vouched for writes that a gap or a later epoch had taken from it, so no choice was asked for.
- The test of a repeated recovery lost no write on 0.1.0, because its source was up to date. Its source is now stale.

Not covered: a deletion that only dead hosts and an unavailable store know of, in a cluster whose catalogs are otherwise empty or equally old.
