# Forgetting deleted volumes

## The problem

Version 0.2.0 kept every tombstone: on each disk, in the gateway, in each host status and in the store. A shard's first update held them all, and counted
512 bytes for each. At 131,072 it exceeded the 64 MiB mailbox, was dropped, and was built again for ever, so the disk never opened. The earlier
[entry](bugs/tombstones-grow-without-bound.md) had left this open, because dropping the oldest trades a leak for a wrong answer. So the question was when a tombstone has no work left.

## The model

A throwaway breadth-first search in Python, of one volume id. It had pending replicas, activations that arrive at any time, expiry, moves and a delete by any two members,
any known committed config reaching any host, confirmations, forgetting on hosts and in the store, one restore of the store, the survey, and up to two wiped disks. It checked that
no second majority forms, that no replica of a live volume is deleted, and that no serving volume loses its name. Without a wipe, it also checked that
no replica, name or unsettled tombstone is left once nothing automatic can happen. A move was one step, and so was a survey. It had no rollback and no divergence,
and the runs with two or three moves had neither the store nor pending replicas.

| Rule | States | Result |
|---|---|---|
| Chosen: 1, 2 and 3 moves | 4,247, 12,687, 666,261 | Passes |
| Chosen, with wipes: 1 and 2 moves | 12,922, 44,813 | Passes |
| Forget without confirmations | 1,522 | A member that missed the deletion keeps its replica |
| Only the last config's members confirm | 3,825 | A former member keeps its replica |
| An activation creates a missing replica | 461 | Two delayed activations revive the id |
| A repeated create places its old id again | 294 | The id is revived |
| Settle without the store | 246 | The name stays taken, without any restore |
| No survey after a restore | 291 | The name stays taken |
| The survey allows two silent hosts | 50 | A serving volume loses its name |
| The survey writes a tombstone | 46 | A silent host deletes a live volume's replica |
| Delete a replica that nobody knows | 62 | The same |
| A move's tombstone waits for nobody, 3 moves | 748,263 | **Passes.** I expected a failure |

The last one needs four moves: the absent member's two peers and its successor must all leave. I did not search that far, so it is only the scenario
`the_tombstone_of_a_move_waits_for_an_absent_former_member`. The others are in the simulator's and the catalog's `tombstones.rs`.

The main finding is that safety never depended on tombstones. Replica ids are not reused and an activation creates nothing, so a confirmed absence is permanent.
Tombstones free space and names. A create that needs no store must keep that: one set of replicas for each id.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Who knows the absent former members | A list in the config. Removing an entry takes a config change, which fails commands. Never removing one makes each drained and retired host block its volumes' deletions for ever | Each replica's record, until that shard confirms. The list passes to the tombstone |
| How a deletion reaches them | Sending the tombstone with each retry: 1.3 KB each | Asking by id, 16 bytes each. A holder answers with the existing `Locate` |
| Where settled tombstones live | In memory only. After a restart, a deleted volume's guest would wait instead of getting an error | On disk |
| How a host learns that the store has recorded it | From the cached catalog, which may predate the create. By writing the store's tombstone, which races with pruning | By reading the name's two keys |
| Which listings the survey may free | Any without a replica. That hides a volume that has lost all three disks. Those older than the store's history, which misses a restore while all nodes were stopped | Those that are new to the node's cache, once some disk is at its limit |

`host remove` can settle by calling `confirm_absence` for the host's shards. A generated name needs no store, so its tombstone can start with `awaits_store` clear.

## What measuring and testing found

The figures come from `benchmarks/one_machine/churn.py`. One run each, with debug builds, on tmpfs, on a 32-core VM whose other work kept its load average between 30 and 115. Eight clients create and delete,
and a guest of another volume makes 500 writes a second. The rate and its longest wait are those of a round of 12,000 deletes, or 4,000 for 0.2.0, which ran at a lower priority.

| | This version, 12,000 deleted | 132,000 deleted | 0.2.0 (mapped), 44,000 deleted | That cluster after the upgrade |
|---|---|---|---|---|
| Creates and deletes a second | 338 | 224 (201 to 369 in all rounds) | 37 | |
| The guest's longest wait | 26 ms | 58 ms (114 ms in all rounds) | 378 ms | |
| A node's anonymous memory | 63 MiB | 97 MiB, and 70 MiB once idle | 193 MiB | 137 MiB, and 52 to 79 MiB after a restart |
| Its data directory, with a WAL of 64 MiB | 176 MiB | 176 MiB | 312 MiB | 328 MiB, and 206 MiB once its spare space is punched |
| Tombstones on a disk, and in the store | 3,104 and 8,186 | 2,372 and 4,407 | 44,000 and 44,000 | 2,048 and 4,096, after 10 s |
| The SQLite file, with up to two minutes of history | 12 MiB | 43 MiB, and 40 MiB from 48,000 on | 15 MiB | 15 MiB |
| Two nodes restart, until healthy | | 0.5 s | | 0.8 s. The upgrade's start took 3.7 s |

- **Bounding the tombstones alone gave 72 to 132 deletes a second**, with the gateway's thread at 84% of a core. Each delete fetched three whole host statuses, with every live config and
  2,048 ids. Asking only for the one name gave 201 to 369. The machine's load differed between those runs, so the ratio is rough.
- One round of an earlier run had a wait of 9.3 s. It ran at nice 10 on the saturated machine, all three nodes slowed together, and none logged a takeover. I did not prove the cause.
  The last run, at normal priority, had 114 ms at most, which misses the target of 100 ms in one round of eleven.
- I assumed that the mapped layout's buckets already kept the checkpoint small. It wrote 16 buckets a checkpoint, so 40 deletions between two checkpoints made it grow:
  65,536, 102,400 and 139,264 bytes. It now writes up to 2 MiB of buckets. A tombstone that is deleted before it reaches a bucket no longer leaves an id behind.
- The checkpoint files never shrank, and a start reads them whole. They are now truncated. And only changed blocks or a full WAL caused a checkpoint, so an idle disk kept
  its forgotten tombstones. A changed bucket now causes one too.
- The catalog's index kept every volume that a survey had ever seen. With tombstones forgotten, a busy node would refuse a free name. It now keeps only what a last report has.
- On real processes, one store tombstone was never pruned: the reconciler's only survey, at its start, still had the volume. Pruning now surveys first.
- An independent model-run review found that each whole state restarted the updates' sequence at 0. A lagging gateway asks for it several times. If one was lost right after another,
  the next update fitted the older one, and the gateway lacked a replica until that changed. The sequence now continues. Test: `no_pattern_of_lost_updates_hides_a_replica`.
- A second model-run review restored the store with every node stopped, on real processes. Only a running node knew the store's last revision, so none noticed. A forgotten volume's create
  ran again. If its name had been reused, the plain name was refused for about 30 s, and until an operator acted if the nodes restarted in that time. Status then called the live volume
  "an earlier volume", with a command to delete it. The cached catalog now records the store's history number and revision, so a starting node notices the restore as a running one does.
  Tests: `forgotten_volumes.restored_create`, `restored_store_after_reuse_of_name` and `restart_after_restore_of_reused_name`. A paused creator and a returning former majority revived nothing.

## What is left

- A survey is not atomic, so two moves during one could hide a volume. Freeing only removes the record: the next report lists it again, and a create surveys for itself.
- A restore that no cache contradicts keeps the history number, so an unfinished create in the backup looks like one that a crash interrupted. It runs again, as an empty volume
  with a new id (the same id once in 16,384). A clock could tell them apart, but would drop pending creates under churn.
- These grow with live state, in one message of at most 32 MiB: the catalog that a frontend fetches, and a host's busy volumes. The host table and the witnesses grow with the hosts that ever joined.

A later run with a release build, at a load average of 30 to 110 on 22 shared cores, was stopped after 120,000 deletes. Memory stayed at 69 to 73 MiB from 48,000 on, a disk at 208 MiB with under 2,400 tombstones,
and the store at 19 MiB. Its rates (54 to 117 a second) and the guest's longest wait (419 ms) describe that load, and not the product.
