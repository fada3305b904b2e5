# The protocol of snapshots

## Problem

"Every committed write, or a newer one, is on a quorum" lets a quorum forget old versions, and no single replica need be complete.
A randomized model of the protocol gave the rules in `docs/architecture.md`. This entry records where the code departs from that model, and why.

## Decisions

**Messages carry a snapshot sequence, not the config version.** The model compares whole config versions. Here a config also changes whenever a tool
attaches or leaves, and each such change would have refused entries and repeated reads and chunks, on volumes without snapshots too. Only the snapshot state
decides what a replica keeps, so its own counter suffices: within one epoch it identifies that state, and every request is already bound to an epoch.
A volume without snapshots pays one or two bytes in a message, and one comparison.

**A result carries the sequence, and a request only a minimum.** A chunk can wait for its source's throttle. If both ends had to have the request's sequence,
every snapshot during that wait would void the chunk. Now only a change between the source's read and the target's store does.

**Commands compare the config version, for a create too.** The model uses a sequence of commands, and found that a retry by id alone creates a deleted snapshot again.
The existing commands already compare the version, which is stricter, and have a cancellation that a second mechanism would have to repeat. The cost is a second attempt
if another config comes between the caller's read and its command. A create is also `Done` for as long as the config lists its id.

**Dead ranges have no age.** The model hides a range only from the snapshots that follow it, because a pinned snapshot could survive a revert. Images removed pins.
A revert now deletes every later snapshot, and no earlier one reaches into the range, so one set of ranges serves all reads.

**A revert can ignore absent tools.** A tool's reader record ends only when its frontend answers, and a handover keeps it. One reader on a dead host would have refused
every revert for good. By default it still does; `ignores_absent_readers` overrides that. The revert counts as a write, so that tool's delayed write is refused.

**An absent member blocks only the first snapshot of an upgraded volume.** Its report is the only evidence that it has finished its import. Waiting for all members
each time would have ended snapshots during every outage, so a config that was converted from an earlier release has a flag, which the first snapshot clears.

**A recovery marks every snapshot that its source did not list.** Comparing the cut with the complete index is not enough: a removed replica can miss a revert that the
config has since forgotten, and be complete through the cut of a snapshot taken right after it. The source's own dead ranges are kept if they are released, or may have
been forgotten. Keeping all would undo acknowledged writes after a revert that was never committed.

**The scrub compares nothing between a mark and its release.** A replica may have merged under a release that a takeover then dropped, and would look outdated.

**A config without snapshots stores no field for them.** The first version added about 250 bytes to every stored config. That alone shifted the timing of two
simulated load tests enough to fail them, one with a wait of 900 ms behind a slow link, where 600 ms is its bound. The slow-member rule is therefore sensitive to timing.

## The model's schedules

Random search missed eight of the model's counterexamples, so each is a scenario of the same name in `crates/qvol-sim/tests/scenarios/snapshots/counterexamples.rs`.
The three `base_read` schedules came from clones that read their parent's replicas. Their scenarios use snapshot reads.
Three more scenarios cover leases, chunks and repairs. Each of the 14 fails with its rule disabled. `read_checks_epoch_only` also needs the storage's
own check of the cut disabled. `base_read_by_id` then fails on the command's outcome, since no replica is asked for a snapshot by id.

## The model with these departures

The model was changed to match: a snapshot sequence in messages, a minimum in requests, commands that compare the config version, dead ranges without an age, and no pins.
It passed 300,000 random seeds and 100,000 mutations of its schedules. Without the sequence check on entries, reads or repairs, or without a command's comparison, it fails
within 3,200 mutations. Without the check on chunks it passed 20,000, so only the simulator's scenario shows that one to be needed.

## What the random runs found

Seed 1629 on the engine brought reverted writes back. A replica started from an older checkpoint, and replayed the release of a range and the config that forgot it,
but not the purge between them. The scrub then spread those versions. The engine now keeps a range released until its own checkpoint has purged it.

Seeds 2350 and 3119 had two takeovers without a fault, for a reason other than snapshots. A frontend that no longer used a volume passed its controller to any member,
which then passed it on to the writer's node. The frontend now invites the writer's node first, and asks the members from the next lease round on.
