# Importing the sparse layout online

## The problem

Two engines doubled every storage change and test, and only the mapped one can carry snapshots. So the sparse one had to go, and its data had to open.
Copying at the start would stop a fleet for 1.6 to 13 hours at 9 TB a host (an estimate from the copy's rate). Rebuilding from peers would take days, and the
old engine would have to serve meanwhile. `docs/import.md` describes the result.

## Decisions

**A sparse checkpoint is a mapped one with empty trees.** Both engines shared the WAL and the mutations. So there is no conversion step, and no state between
the formats that a crash could leave. `mapped-layout.md` had planned to run the sparse write-back once, which would have kept most of that engine.

**The summaries stay in each checkpoint.** A file of their own would need two copies, damage rules and a way to record a salvage. They cost what they
cost the sparse engine, and shrink as pages are punched. The same bitmap is the list of what is left to punch, so that needs no state either.

**Large writes in the old WAL are read at the start.** They are in the sparse files, at addresses that no tree may hold. Keeping them there until the cursor passes
would need a second, stored overlay. They get a sparse address only during the replay, so that they keep their order with repairs of the same version.

**The shard drives the copy, not the engine.** It already has fair queues, a throttle that follows the guests' latency, and the reports that start repairs. The engine
only logs repairs and a cursor. A staged payload can now be logged in parts, so 64 blocks of 64 versions take one write and one extent.

**The cursor is a mutation.** The WAL's prefix rule then makes it safe, and lookups stop falling through at once. Punches still wait for a checkpoint, so that a lost WAL leaves the old blocks.

**Turns are asked for between replicas.** The order is that of the replica ids, which are random, so all disks have work. The controller has no part in it.

**An outdated table sector salvages nothing.** The sparse engine kept blocks whose data still matched. If the device had lost the data's write too, that served an old block.

## Unconfirmed blocks

Version 0.2.0 compared them inside the resync, with timeouts. Each timeout was a way to lose a block, and each wait a way to break a rate limit:
five `bugs/*` entries record that. The first plan was to let such a block hold up its replica's import until all voters have answered.

The block waits, but the import does not. Mapped directories of format 3 hold CRC32Cs as well, so the map has to store unconfirmed blocks anyway. Stopping the cursor would
add nothing to that, and would let one dead host keep a disk that is short of space from importing. What does matter:

- A copy is no second opinion. It is now marked, so a resync may copy freely, and `chunk_comparison.rs` is gone.
- No copy is deleted meanwhile. Retention did that for corrupt blocks already.
- A read error differs from a mismatch. Without that, the same rule had to be reverted (`bugs/corrupt-zero-block-never-repaired.md`).
- A read of a sole copy waits. Two independent copies are served, or ordinary zeroes would block a volume that has a majority.

A peer that lacks the version may still have it in its tail. So a replica confirms by itself only if all voters agree, and leaves the rest to the controller, which reads tails.

**Not closed.** `upgrade_majorities.colliding_write_and_one_lost_host` concerns an entry, not a block. Taking it over as an unconfirmed block would make the volume writable.
But if the third host then returns without it, the entry may be torn, and the block's previous version is overwritten. That trades a wait for a loss.

## What went wrong

- A lost page of the tree stands for corrupt blocks at version 1. Merged by version, it would have exposed the older block in the sparse file. It now takes that block's version.
- The first version let the import use only the space that guests may use. That excludes the map's reserve of 1/64, so a disk over 98% full would have stopped for good, and refused overwrites.
- On disks that were 90% full, a guest got `ENOSPC` twice in one run. A replica waited for its turn until 5% were free, and was then held at the minimum rate by the guest's own
  latency, while the guest's overwrites used the rest. Now the limit is 10%, below it nothing throttles the copy or the punches, and the copies leave guests half of their space.
- The first confirmer had one budget, and let its passes over old blocks go first. After a voter's absence it stayed behind a resync for good, and a zeroed block at the end
  was still undecided when the intact copy died (`skipped_voters`; the read waited). New blocks now go first, unthrottled, and a silent voter is asked but not awaited.
- The ballast was removed after the new format was recorded, which needs a directory and so space.
- A deleted replica's files first waited for a checkpoint, which a full disk cannot write without their space.
- With the tests' WAL of 1 MiB, a chunk spans three generations, and its staged payloads expire. 1 MiB then had 35 gaps. With 16 MiB it has at most 5.

## What the review found

- **The turns did not protect against a reader's defect.** The comparison skipped blocks that both replicas read as corrupt, and both read through the same code. With the block files of
  all hosts removed or zeroed after the start, all three replicas stored corrupt blocks and deleted their tables. Putting the files back then gave `EIO`
  (`imports.block_files_vanish_after_the_start`). A corrupt block now holds the turn until it is repaired. A disk that is short of space takes no turns, so a missing file also stops the cursor.
- **A disk that guests had filled never imported.** 0.2.0 leaves about `wal_size` free, and the data files left exactly that to the file system. Overwrites failed and discards freed nothing, for good.
  The import may now use 7/8 of it. What guests may use is unchanged. A stale replica's resync on such a disk never ends, so it no longer goes first.
- **A dead host held the turn for ever if no host could replace it.** It now loses the turn after `replace_delay`, when it would have been replaced. Only a minority can be skipped.

A second review found three more stalls:

- **The map's growth stopped the import of a full disk.** Each chunk frees as much data as it copies, but the map grows, and the table was freed only at the end. With `wal_size` 4 MiB and
  writes of 4 KiB, it stopped after 80 MiB of 233, and also after 80 of 416. The table's pages are now punched with their blocks. With writes of 32 KiB, the import stopped after 234 MiB of 416 before that change, and after 396 with it.
  That small WAL makes the map count twice, because a write-back reserves as many pages again, up to twice `wal_size`.
  Blocks with a version each still need more than they free (`imports.small_writes_have_filled_the_disks`). So a discard now removes whole pages from the summary, if its version is above theirs, and each checkpoint lists those that are still to be punched.
  Without that list, a crash before the punch would keep the space until the import's end, which it might be needed to reach.
- **The most complete replica of a full volume compared for ever,** because the others' resyncs had no space. A full disk now compares what a stale peer has.
- **A block that was corrupt on all replicas held the turn, and status did not say which.** The advised move never ends then. Status now has the offset, and a discard of the block ends the wait.

An override command for a sole unconfirmed copy was not added. Starting an empty host under the lost one's name is that override, and needs no store and no new state.

## Turns on disks that are short of space

Such disks took no turns, so old files that were zeroed in place reached all three copies. Two replicas that overlapped could also pass by agreeing with each other.

| Option | Result |
|---|---|
| Always take turns | Two of three disks fill with overwrites while they wait, and guests get `ENOSPC` |
| Compare only with the last replica | If its host is dead, the first holds the turn for ever |
| Only the last replica must wait, and each answer says whether its copy is verified | Chosen. The other two are a majority, so guests write on if the last one's disk fills |

A defect of the old files [stops the second replica](bugs/import-spreads-defect-on-full-disks.md). A bug in the import's own writes would still reach two copies on such disks. A full peer cannot catch up, so it is compared as it is; otherwise the last replica and the first would wait for each other.

## Evidence

The commit "Archive sparse directories that lost power under load" has the generator of `tests/data/aged`. Three of its 200 directories are kept.
All 200 passed `all_queries_see_each_version_before_during_and_after_the_import` once.

Three nodes with default settings imported a volume of 768 MiB from 0.2.0. It was a test build on one machine with a load average of 55 to 100, two runs each.

| | First read after the start | Copy of one replica | Its comparison | All three |
|---|---|---|---|---|
| Idle | 0.03 to 0.12 s | 2.9 to 3.5 s | 1.7 to 2.2 s | 15 to 18 s |
| A guest with about 200 writes a second | 0.07 to 0.08 s | 16 to 38 s | 4 to 25 s | 114 to 122 s |

Idle, that is 220 to 265 MiB/s, at the maximum resync rate. Beside the guest it stayed near the minimum, with chunks of 1 MiB (the first run) and with smaller ones (the second).
The machine's own delays may explain that; it was not measured on a quiet one.
