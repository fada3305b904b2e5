# Splitting the node into a gateway and shards

## Problem

One state machine held the frontends, the controllers and the disk. Even io_uring's submission blocks, so a hung disk
stopped the guests of its host, its heartbeats and its status. The gateway's code read the replicas directly in about 40 places.

## Options

| Question | Options | Choice |
|---|---|---|
| How the gateway learns of replicas | Ask the shard for each lookup and status; or keep a copy that the shard updates | A copy. A question needs a timeout, and then an answer without the shard anyway |
| Lost updates | A queue that never drops; whole state each time; or deltas with a sequence number | Deltas. A queue to a hung thread must drop, and the whole state repeats every config 20 times a second. A gap makes the gateway ask for the whole state, which a successor can use too |
| Leases in the copy | Publish each renewal; or only whether there is a controller | Only that, so a steady lease sends nothing. It expires when the shard has been silent for `failure_timeout`, or a hung shard would confirm a dead controller for ever |
| Where witness positions live | In the shards only; or in the gateway, with a stored copy in each shard | The gateway. It sees the acknowledgements, so only it has the exact position on which its controllers rely, and it must answer while its disk hangs |
| A report before the witness's disk is open | None; or one that counts as complete; or a partial one | Partial. None would block the guests of a host with a dead disk. A complete one lets the peer stop asking, and the stored evidence is then dropped unchecked. A partial report admits the gateway's requests only, and the peer keeps asking |
| Where `recover` looks for a majority | In the gateway; or in the shard | The shard. A finding could otherwise wait in a hung shard's queue, and be obeyed after the majority's return |
| A call for a silent shard | Refuse it; or let it time out | Time out. An earlier copy may be in the shard's queue, and a refusal would say that it never runs |

"This peer's report is checked" and the disk's position travel in one update. Apart, a heartbeat could carry the check with a
position from before the rollback was recorded, and the witness would drop its evidence before the doubt is durable.

## What failed

- A gateway that learned of a deletion while its shard was hung or not open never passed it on, and asked nobody again. The replica
  stayed for ever. The first run with hung shards found that in 1 of about 1,600 seeds.
- `large_writes_that_wait_for_a_slow_disk_cause_no_takeover` went over its 10 s. Over 30 seeds it did so once before the split and
  5 times after it (medians 8.2 and 8.6 s). The traces showed the same steps: each of a takeover's syncs waited 1.4 to 2 s behind
  large writes. It has passed since the device scheduler landed.

## Not done

- A gateway's address has no incarnation yet. A second gateway on a host also needs its own entry in the rollback check,
  which is kept for each host, and a rule for the requests that its own host's shards now take unchecked.
- The model checker steps real shards and controllers, but starts with every witness checked, as before.
- The drain flag, the boot number and the resync limits in a host's status are still those of its disks, not of a state directory.
