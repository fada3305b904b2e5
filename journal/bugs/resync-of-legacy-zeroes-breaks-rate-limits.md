# A resync of zeroes that 0.1.0 stored broke both rate limits

**Found by** an independent model-run test of [an earlier fix](resync-multiplies-unconfirmed-block.md).

**Symptom.** After an upgrade and before a scrub, rebuilds ran at 0.16 to 1.3 MiB/s, and a recovered volume was unwritable meanwhile. With a dead member and a `resync_max_rate` of 16MiB,
the network carried 33 to 45 MiB/s.

**Cause.** The target dropped each chunk with an unconfirmed block, and slept for 100 to 200 ms, although a chunk can be 16 KiB. Both ends reported each such run, and each report started an
unthrottled read of all members, which confirms nothing while one is down.

**Fix.** The target asks the other voters for the XXH3 of those blocks, with the scrubber's request. Only a block that differs is reported and waited for. A sole voter's blocks need no comparison.

**Rejected.** To store the chunk and leave the repair to a later report: a busy controller drops reports, and the copy would count in the majority.

**Tests.** `legacy_resync_rates`. `legacy_copies` shows that a damaged block is still not multiplied.

**Cost.** Until a scrub, such a chunk takes one more round trip for each 256 KiB, and a read on each other voter. A dead voter delays a resync by 3 s, and was then [skipped for too long](resync-skips-returned-voter.md). A resync no longer confirms the blocks that it copies.

**Still open.** An independent model-run test moved 64 MiB off a disk that takes 50 ms for each request: 21 s with this fix and 19 s without, in one run each. By reading,
the comparisons go to every voter, one at a time. No fix was tried. The expected failure is `legacy_comparisons.move_from_slow_disk`.
Ending a comparison at the first voter that agrees was rejected by reading: the slow voter is the one that the move deletes, and it may have the only intact copy.
