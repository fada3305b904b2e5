# The marker of a boot that served nothing disqualifies the original

Found by an independent model-run test of bfd3d9d, of which it is a regression.

**Symptom.** A host is moved, and the new machine's first start reaches no peer. The data directory is copied again, and started with the network.
The move is abandoned. The untouched original's replicas are lost, and `declare-exact` is refused. With another host down, the volume has no majority.
2 of 2 runs on 715a887, and 0 of 2 on ba1a997.

**Cause,** from reading the code. `record_start` publishes every marker of a former id. That bypasses `has_served`, which withholds the position of a boot that served nothing.

**Suggested fix.** Record in the marker the last position that was published to witnesses, and send only that. It changes the marker's format,
and was not tried. bfd3d9d stays, because [its bug](machine-revert-after-restore.md) lost a write.

**Test.** `former_positions.original_starts_after_abandoned_move.copied_twice`, an expected failure. `.copied_once` is the control.

**Closed** by [cohorts](../cohorts.md), which replaced these mechanisms.
