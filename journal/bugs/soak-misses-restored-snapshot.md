# The audit reported a missed restore where nothing was lost

**Found by** the audit's soak on 54b3182 (`--soak --seconds 1800 --rate 80`, seed 1). In one `restore_snapshot`, the restored node served with the stale member,
and the audit reported 195 violations. The 20 that it printed are requests that succeeded without a majority.

**Wrong guess.** A marker whose save the load delayed. An acknowledgement waits for the marker's write, so that cannot happen without a power loss.

**Cause.** The scenario kills the stale member. If the volume's writer is on that node, nothing is written after the snapshot. The restore then equals a crash, after which
P4 obliges the replica to vote, but the scenario declared that the volume had no majority. The soak left no logs, so the match is by symptom.

**Fix.** The scenario first moves such a writer to the node that it restores.

## Independent check

A model that did not write that change checked it, with the binary of 6a6d02b, the writer on the stale member, and a restore in place. Each row ran twice.

| Scenario | Marker's position at the snapshot, and at the restore | Violations |
|---|---|---|
| Unchanged | 98 and 98; 96 and 96 | 489 and 498 of the majority, none of the data |
| Changed | 173 and 610; 182 and 650 | None |
| Changed, with the marker restored too, so that the node misses the restore | 186 and 627; 110 and 545 | 351 and 354 of the majority, 266 and 238 of the data |

**Verdict.** The old scenario was wrong, and the new one is stricter: every run now loses acknowledged writes, and it still fails on a missed restore.
The proposed change only made a write likely. The scenario now also waits for the acknowledgement of a write that began after the snapshot, and reports a violation without one.
