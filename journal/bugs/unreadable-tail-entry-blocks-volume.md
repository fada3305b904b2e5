# An unreadable tail entry beside a dead host blocks its volume (open)

**Found by** the simulator, and shown on real processes by an independent model-run test.

**Symptom.** A and C have a write in their tails, and B lacks it. A's copy is damaged, and C is down. A and B elect no controller until C returns.
`qvol volume recover` also failed in that state if its confirmation took some seconds.

**Cause.** Nobody but C can tell whether the write was acknowledged. The futile candidacy took a new epoch every 10 s, and a recovery compares the promise.

**Fixed.** A candidate that has a quorum of promises keeps its epoch, so `recover` works. The test is
`a_majority_that_lacks_an_unreadable_entry_keeps_its_promise_until_the_holder_returns`, in the simulator. It costs nothing.

**Still open.** The whole volume waits, and not only that write's blocks. The regression case `stalls.damaged_tail_entry` is expected to fail.

| Design | Verdict |
|---|---|
| Recover the entry as "corrupt at this version" | The storage can hold that. But if the write was never acknowledged, it replaces the acknowledged older data on all three replicas. That turns a wait into a loss |
| Count the entry as committed on A alone | It is then on no quorum, so B and C could later serve the old data after A has served the new |
| List its blocks in the config as undecided, hold their reads, and let C's return or an overwrite decide | Safe, and left to try. The index must count as empty on A and B while C may have applied it, which the epoch history, the resync and the check for divergence all have to learn |

The third design needs a new field in the config. A controller of 011c162 would drop it and serve the old data, so it also needs the first raise of the [feature level](../../docs/catalog.md#the-policy). It has not been built.
The smallest form found keeps the entry corrupt on A and stops B's resync from copying those blocks, so that B keeps the old data. If C returns without the entry, the controller repairs the old data at the entry's version.
Until then C must not be replaced.
