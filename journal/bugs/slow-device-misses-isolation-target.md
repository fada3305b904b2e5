# Heavy neighbours on a slow device push a light guest past its p99 target (open)

**Found by** the simulator's isolation scenarios, which then [moved to a faster device](../flow-control.md). A [review](../changed-tests.md) restored one.

**Symptom.** On a device of 300 MiB/s the limit is 3.3 ms: twice the quiet p99, plus 2 ms. A light guest's p99 is 6.2 ms beside large writes or discards,
6.8 ms beside zeroing, and 3.9 ms beside deep queues. No request waited over 9 ms.
On a device of 1 GiB/s with commits of 0.2 ms, the p99 is 2.7 to 3.24 ms beside large writes, and two of eight seeds miss the limit of 3.18 ms.

**Cause.** One merged write of 1 MiB takes that device 3.3 ms. This is a speed target, and no tuning was tried.

**Test.** The expected failures `light_guests_are_isolated_from_large_writes_on_a_disk_of_300_mib_per_second` and `..._on_a_disk_with_short_commits`, in the simulator.

**Later.** [A frontend's first messages](restarted-frontend-is-unreachable.md) shifted the simulator's random draws. Seed 0 had missed the target with short commits, and now none of 88 did.
That is no fix. The test on short commits is now an ordinary one, with the same seeds and limit, and another shift can make it fail again.

**Narrowed.** Beside a light guest, staged writes now merge only within the device's window. On 300 MiB/s the p99 fell from 5.9 to 4.0 ms, and the heavy guests' rate from 263 to 250 MiB/s.
With short commits on 1 GiB/s it is 2.3 to 2.5 ms. The rest is two entries of 256 KiB in flight, 0.9 ms each. Starting from the smallest window gave 3.9 ms, and was not kept.
