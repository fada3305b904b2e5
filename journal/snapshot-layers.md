# Snapshot layers in one tree

**Problem.** A replica must keep one version of each block for each snapshot. A trim above a cut, or the deletion of a snapshot, can change every leaf: 56,000 to 293,000 for 200 GB.
The page reserve assumes one leaf for each change, so doing that in one write-back could block a full disk for good.

**Options.**

| Option | Result |
|---|---|
| A tree for each layer | Rejected on an earlier prototype: 2.3, 4.6 and 15.5 device reads at 1, 4 and 16 layers, against 1.9 |
| One tree whose runs overlap | Chosen. A read needs one leaf at any depth |
| Restart the purge at each release | Never ends if a snapshot is deleted every second. A running pass now finishes, and one more waits |
| Count a layer's bytes by a scan | It reads the whole map for each listing. Each write-back now adjusts stored counts |
| Keep one overlay open for each cut across changes of the layers | A repair at an equal version could lose to the older copy. A change of the layers now closes all overlays |

**Decision.** Lookups filter by the current layers, so they never wait for a purge. A generation is written back under the layers at its own end, which are durable by then.
A later release therefore cannot make a write-back overwrite data that a crash would need.

A view is only a cut. A revert marks every later snapshot, so no readable snapshot needs a dead version.

A lost page stands for corrupt blocks at the lowest version that is not dead. Version 1, as before, would read as zeroes after a revert to an empty snapshot.
A list of differences includes stored corrupt blocks, or a backup would silently omit what such a page described.

**What failed.** The list of differences skipped old subtrees, and then reported a corrupt run of an overlay that the skipped subtree hid. The model test found it in seeds 12 and 75.
Seed 1417 of the model test stored a version of a forgotten range, which the contract forbids. A dead version in its layer then decided whether it survived, by the time of the merge. The test now keeps that rule.
The first test of the bound on deferred discards never reached it, because 42 discards shared a leaf.

**Measured** with `engine_bench`, 512 MiB and 5,000 scattered overwrites after each snapshot, on a machine with a load of 30 to 40. `docs/storage.md` has the table.

- On the disk, the median read with 32 snapshots took 0.83 to 1.21 times as long as without, over six pairs of runs.
- On tmpfs, where only the CPU counts, the rate fell by 1.3 to 2.2 times. Returning the newest run at once if it covers the read made that 1.3 to 1.6, or about 2 µs for each read. The aim of 1.2 is missed there.
  Not profiled. The likely cause is the linear search of a leaf with overlapping runs, in a map with many more leaves.
- Deleting all 32 snapshots (about 600 MiB) beside reads and a light writer took 3.0 s, in one run before that change. The longest call took 3.1 ms, against 3.3 ms without the deletion, and the light writer's p99 was 2.1 ms against 2.4.

**Left.** A purge does not move a small survivor back into the hole of a large write, so data stays scattered after its snapshot is gone.
A purge of released versions rewrites every leaf with a newer version, because a pointer has no lowest version.
