# Images: how a snapshot reaches the disks of its clones

## The problem

A clone that reads from its parent's hosts needs two majorities, and 500 guests that boot from it read from three hosts.
So each disk that holds clones has its own flat copy of the snapshot, an image. The price is one copy before the first clone, where
Ceph's first clone is immediate. It buys local reads at any generation, a parent that can be deleted, and a clone that a majority alone keeps available.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Where the blocks are | An ordinary tree, with version 1 for each block. The engine gained one kind of record | A file format would need its own checksums, space accounting and crash tests |
| Who reads the snapshot | One shard, through the controller, 256 KiB at a time | Scanning a replica saves a hop, but would repeat the quorum's merge, the repair of corrupt blocks and a clone's own image |
| Who directs | The caller's gateway, in memory. The disks' copies are the state | A record in the store would stop a build farm during an outage. One in the parent's config would end with the parent |
| The id | A hash of the volume's and the snapshot's ids, so concurrent publications meet | The content hash is known only at the end. The snapshot's id alone survives `volume recover`, which may change the content |
| The content hash | XXH3, chained over the number and checksum of each block that is not zero. The record keeps it with the cursor | A cryptographic hash would read each byte again. No image is ever chosen by its hash |
| The shape | A chain for three copies, then a binary tree | One chain takes the time of one copy, but its slowest host delays all after it, and it is 600 hops long |
| A damaged tree | It is scrubbed against the hash, and fetched again in place if that differs | Deleting it could delete the last copy, which `volume recover` needs |

A copy is verified as it arrives: each block against its checksum, and their chain against the source's hash. It is not read back, which the scrub does later.

## Measurements

In the simulator, with a throttle at which one copy takes 2.0 s, three copies took under 2.4 s, and 128 hosts took 4.6 s.
No host sent more than two copies. Those are the scenarios in `snapshots/images.rs`.

`qvol image publish --hosts N` on `qvol dev up`, with random data in a 20 GiB volume on tmpfs. All nodes shared four cores of a machine with a load of about 60. Three runs each:

| Data and throttle | 1 host | 3 hosts | All hosts |
|---|---|---|---|
| 128 MiB at a fixed 32 MiB/s, 8 hosts | 4.8, 4.3, 4.5 s | 4.7, 4.8, 4.7 s | 8.7, 9.6, 8.7 s |
| 256 MiB with the default throttle, 5 hosts | 2.3, 1.2, 1.0 s | 2.7, 1.8, 1.7 s | 3.9, 2.9, 2.2 s |

The default throttle starts at 16 MiB/s and grows by a quarter every 100 ms, which explains the first run. The second row is probably limited by the four cores.

Another volume on the parent's hosts ran `qvol bench --rate 500 --read-percent 50`, alternately alone and during a publication of 256 MiB, which took 8 to 13 s.
Five nodes shared four cores and one disk, at a load of about 80. The cause of the second run's tail is unknown.

| Milliseconds | Read p50 | Read p99 | Write p99 |
|---|---|---|---|
| Alone | 0.36, 0.34, 0.35 | 3.7, 4.5, 6.6 | 20, 31, 13 |
| During the publication | 0.55, 0.61, 0.62 | 5.8, 371, 6.4 | 17, 431, 31 |

## What failed

- Resyncs were admitted before images in each poll, and both wait for the same throttle. A rebuild could therefore take all of it. They now alternate.
- A copy was whole only with its hash. One block that was corrupt on every holder then kept each clone from ever replacing a replica, as seed 383 with `--clones` showed.
  A clone's disk now copies such a block as corrupt after 60 s, and the scrub checks the hash once it is repaired.
- A holder repaired only the corrupt block that a peer had asked for, and kept its other one until the next background pass. A scrub now follows a repair, at most every five minutes.
- A scenario expected a refused publication to leave no copy, and the first guess was that an order had overtaken the cancellation. The trace showed
  that the first host had finished: its two children each get half its rate. Whole copies stay, since the next publication uses them.
- A review found two ways to free the last intact copy of a block. A voter that was down and had been replaced returned with its image, but its successors had restarted
  and forgotten their corrupt blocks, so nobody asked within its minute. And a fetch that advanced no longer searched, so its source was freed in the middle of the copy.
  The record now has the corrupt blocks, and a fetch is a use. Retaining the replaced voter was not chosen: no overwrite repairs an image, so one lost block would fill the retained list for good.
- A copy without its hash served nothing, so one lost block of the last copy cost the whole image. Only its holes are in doubt, and clones now read its data.
- An unused image kept its space for a day, so moving its clones off a filling disk freed none of it. A disk that admits no learner now frees it after a minute.
- Ctrl-C deleted the partial copies at once, so each cancelled job restarted the publication that all others waited for. A disk now waits 2 s for another order.

## Several chunks in flight

On 30 real machines with round trips of 3 ms, 256 MiB took 10 s to reach three hosts, and 25 s more to reach all. On 497 it took 12 s and 41 s. The links allowed about 4 s for a copy.
A fetch had one chunk of at most 256 KiB in flight, and asked for the next only once its disk had taken the last. Tests on loopback had hidden that.

| Option | Result |
|---|---|
| Larger chunks | Not tried: a guest waits behind each chunk on the link and on the disk |
| Storing chunks in any order, as a resync does | Not tried: the chained hash, the cursor and the serving of a prefix all need the order |
| A window of 8 requests, reordered in memory | Chosen. A source may answer a part of a request, and the rest is asked again. After a refusal one request is in flight, so the rules for corrupt blocks see what they saw before |
| The window alone, on a sparse snapshot | Worse: seven of eight reads fell into a hole. The first clone of 512 extents of 128 KiB took 4.4 s, against 3.2 s before |
| The window, and the snapshot's extents kept from one read | Chosen: 2.0 s. Those are single runs on tmpfs, on ten cores of a busy machine |

`benchmarks/one_machine/clones.py --rows publication` on the same cores, with 256 MiB, three runs each:

| Seconds | 1 host | 3 hosts | 9 hosts |
|---|---|---|---|
| One chunk in flight | 5.5, 4.0, 4.7 | 5.4, 5.2, 5.8 | 7.7, 7.6, 7.2 |
| Both changes | 2.9, 1.4, 1.2 | 2.7, 2.0, 1.7 | 4.0, 3.4, 3.3 |

## The 60 s before a block is copied as corrupt

The wait decides no content: the block stays marked, its repair goes on without end, and the search keeps every other holder from freeing its copy. It only lets a brief outage pass.
What it lacked was a report. A clone then showed as healthy while the last intact copy of a block was on a stopped host, which an operator might have removed. `qvol status` now names such an image.

## Limits

- A fetch from another disk's sparse part has one chunk in flight, since the holes' ends are unknown.
- Only the fetching disk's throttle paces the reads of the snapshot. On the parent's disks they count as that volume's reads.
- A gateway asks every host for its copies, every 2 s while it has callers. It may report a copy that another gateway deleted up to 5 s earlier. The shard then refuses the clone.
- A damaged tree that also has a corrupt block cannot be checked against its hash. It serves its data to its own clones, and nothing to other disks. So damaged copies do not repair each other without a whole one or the snapshot.
