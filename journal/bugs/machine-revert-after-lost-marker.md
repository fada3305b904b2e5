# A revert of the machine after the loss of its state directory is not detected

Found by an independent model-run test of the fix for [a revert after a restore](machine-revert-after-restore.md).

**Symptom.** node4 starts without its markers, and node3 sees it. Its machine is reverted while a write's other holder and the earlier
witnesses are down. A read through node3 returns the overwritten block. 3 of 3 runs on 715a887, and 2 of 2 on ba1a997.

**Cause.** The positions of a disk's former ids came only from markers.

**Partial fix.** The start that finds no marker also publishes position 0 of the previous boot, under the former id. The source of a copy
always has that position. The recovered position would show more reverts, but an original that loses power may recover less than its live copy.

**Cost.** The previous boot may have [served nothing](unserved-boot-disqualifies-original.md), as with a marker. That is [open](start-without-markers-disqualifies-original.md).

**Open.** The position is not stored, so a peer that first sees the host after another restart gets no evidence. Storing it changes the node record.
From reading the code, a snapshot that was taken during the previous boot also stays undetected.

**Tests.** `aliased_reverts.revert_after_alias.marker_lost`. `.restarted` is an expected failure.

**Closed** by [cohorts](../cohorts.md), which replaced these mechanisms.
