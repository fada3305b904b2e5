# Clones on images

## Problem

A build farm starts each VM from a golden image. A full copy took 3.2 s and 2.4 GiB for each 2 GiB. A clone that reads from its parent's replicas would
need the parent's hosts as well as its own majority, and 500 boots would read from three hosts.

## Decisions

**A clone's replicas are only on disks that hold its whole image.** The price is one copy for each snapshot that is cloned, where Ceph's first clone is immediate.
It buys a clone that needs nothing but its own majority, and a depth of 1 in every generation.

**The shard substitutes the image, with a second query.** The design put that into the engine's lookup. In the shard it is written once for the engine and for
`MemoryStorage`, so the simulator's fast seeds run the real code, and no resync or scrub can see the image by mistake. It costs a read of an unwritten block a second lookup.

**Block status needs no third state.** The design gave `Extent` one, because a hole does not tell a discard from an unwritten block. The query for the differences since cut 0
already lists the written blocks, and which are discards. Laid over the image's extents, it gives an exact answer. So the check that skips a redundant zeroing on a full disk stayed as it was.

**A member without the image is stale.** That one state gives the gate before the joint step, the volume's state and `ok-to-stop`.

**More holders come in the background at 32 replicas for each, and clones wait for them at 128.** A single clone then never waits, and a burst does not land on three hosts. Both numbers are guesses from the 45 to 1,000 replicas of a host.

**A controller that replaces a replica prefers the voters of its host's other clones of that image,** if their rack is free. Without that, a lost host with 32 clones in a large fleet caused up to 32 copies of the image.
Heartbeats that list images would know all holders, but grow with the images. The rebalancer has the hosts' statuses, and counts the copy.

## What went wrong

- A replica without a vote masked its untrusted blocks as zeroes of version 0, to lose any merge. On a clone they tie with the image's data. They are now corrupt blocks of version 0. Reading found that.
- Seed 383 of `--clones` recovered a clone whose image no member could get. Its learner waited for the image for ever, and its writes for that learner. A learner that replaces no voter now goes ahead if no member has the image.
- The cause in that seed was one rotten block in the last copy, which also kept any lost replica from being replaced. The image's fetch now copies such a block as corrupt after 60 s, as a resync does.
- Status took a replica without its image for complete while the volume had no controller, and the rebalancer planned a clone's move without its image's bytes.
- With one of the parent's hosts down, each clone waited a second for that host's status: 1.03 to 1.37 s in four runs. The survey now ends once the volume is known to serve: 0.07 to 0.44 s.
- Random operations on real processes found that every clone was refused for seconds after one of three holders died: the publication's view of them is up to 5 s old, and the create's is fresh.
  With a generated name the refusal also took 12 s. The create now gives up at once, and the request publishes to one more host. A fourth copy from the start would avoid that wait, but cost a third more for every image.

Without the image in block status, three scenarios fail, the one on full disks among them. Without the gate, `a_learner_has_the_image_before_it_gets_a_vote` fails.

## Measurements

Six nodes and the client on four cores, on tmpfs, while the machine's load average was 45 to 200. The image has 128 MiB. Times include the start of the CLI.

| | Target | Runs |
|---|---|---|
| The first clone, with its publication | | 2.4 to 2.8 s in 7 runs |
| `volume clone` to the first read, 100 in a row: median; p99 | 1 s | 22 to 42 ms; 50 to 128 ms, in 14 runs, half with generated names |
| 2,000 clones with generated names, including three more copies of the image | 5 s | 1.6, 3.6, 2.5, 1.5 s |
| 2,000 plain volumes, alternating with the last three | | 3.2, 2.3, 1.6 s |

A chain of 300 generations of 2 MiB on three nodes, each deleting its predecessor, took 122 s, and its content was exact. The median latency of 4 KiB reads at depth 1, in three alternating runs of 1 s:

| Volume | µs |
|---|---|
| The parent | 129, 121, 157 |
| Its clone | 151, 131, 157 |
| The clone of generation 300 | 151, 138, 159 |
