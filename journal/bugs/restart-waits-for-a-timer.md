# A planned restart after random writes took the disk for hung

**Found by** `qvol reload` under `qvol bench --depth 32`.

**Symptom.** After 5 s the node logged `a disk did not close`, and exited. Its clients had to reconnect.

**Cause.** Closing the ring waited for every pending operation. One was a timer of the engine, which ran for longer than that.

**Fix.** Closing cancels the ring's timers first.

**Test.** `files::closing_does_not_wait_for_timers`.
