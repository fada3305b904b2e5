# An fstrim above a snapshot blocked its volume and its neighbours

**Found by** two independent model-run tests, of snapshots and of limits.

**Symptom.** With 45 snapshotted volumes and no fault, one fstrim held its own writes, and those of every neighbour that trimmed, for 31 to 147 s.

**Cause.** A disk refused large discards once it had deferred too many, for all replicas together. A refused entry has its index, so the volume's writes waited behind it.
The backlog fell slowly: a write-back started at the lowest, long discard, and divided its pages among all layered replicas, even those without such work.

**Fix.**
- Each replica has a share of the backlog, and reports what is left as credit. Its controller holds a large discard before the index, where writes pass it. Every report grants at least one.
- A write-back applies the shorter half of a backlog first, gives its pages only to replicas with such work, and starts after 50 ms while a share is half used.
- The refusal remains for a replica at four times its share, because a controller of 011c162 ignores the credit and a checkpoint's size needs a bound.

**Cost.** A snapshotted volume takes at most one share of large discards for each report, four times a second. With 45 replicas that is 2,900 a second by default, and 180 with a WAL of 16 MiB, where about 90 were measured.
A guest with over 256 waiting discards fills its frontend's window, and its writes then queue behind them.

**Tests.** `deferred_discards.concurrent_fstrims`: the longest write took 4.4 s before, and 0.02 s now. `layers` in `qvol-storage` has the order and the refusal.
