# A durable write waits for the flushes that overlap it

**Problem.** A failed flush may drop the device's cache. Without FUA, Linux sends an `RWF_DSYNC` write as a write and then a flush. Even with FUA it does so if the write
changes metadata, as a first write to preallocated space does. Another request's flush can fail between the two steps, and the write still succeeds.
`wal_frame_that_another_flush_drops_is_not_acknowledged` lost an acknowledged frame that way.

| Option | Result |
|---|---|
| Acknowledge at once, and write the frame again after a failure | Free, but a crash before the second write loses it |
| Hold the write until the overlapping flushes have completed, and fail it if one fails | Chosen. It adds no request |
| The same on every device | Linux sends no flush to a write-through device, so there the write is not held |

The rule alone starved the WAL: a growth that failed each second also failed each repetition of a slow frame. So the data files do not grow while the WAL's failures are recent.
The removal of an imported file hid the failure of its flush, and now reports it.

A durable write's `ENOSPC` counts as a failed flush too, because a thin device reports its own lack of space that way. The file layer used to repeat such a write up to 100 times without a report.
That served the sparse engine, whose writes into holes could exhaust ext4's reservations. The mapped files are preallocated, so the repetition is deleted.

**Cost.** `engine_bench --engines 1 --volumes 4 --volume-mib 64 --wal-mib 32 --seconds 2`, on a write-back virtio disk without FUA, on a busy machine. Three alternating runs, in requests/s:

| Writes | No barrier | Syncs held | Durable writes held too |
|---|---|---|---|
| 4 KiB, depth 1 | 2,806, 3,508, 2,441 | 2,857, 3,586, 3,194 | 3,060, 3,737, 3,546 |
| 4 KiB, depth 32 | 38,735, 43,849, 40,620 | 38,686, 46,246, 41,068 | 32,120, 44,168, 40,382 |
| 4 KiB, depth 256, beside a light writer | 37,378, 57,402, 46,617 | 46,453, 53,066, 49,158 | 41,059, 50,962, 50,304 |
| 256 KiB, depth 8, beside a light writer | 2,628, 2,841, 2,498 | 2,219, 2,254, 2,420 | 2,044, 2,511, 2,258 |

Small writes show no difference beyond the noise. Large ones lose 14%, to the held syncs. The light writer's median rose from 0.97 to 1.06 ms beside the small writes.
Syncs are held on write-through devices too, because Linux reports an error to only one of two concurrent syncs.

A held sync also delayed the next one, so two may now be unreported at once. In five alternating pairs of the last row's load, on a busier machine, one sync gave 1,497, 1,334, 2,078, 2,133 and 1,484 writes a second.
Two gave 1,855, 2,520, 1,668, 2,800 and 2,470. The light writer's median was lower in four pairs.

**Limit.** The engine sees only [its own node's flushes](bugs/foreign-flush-dropped-a-write-back.md). A device that drops its cache in another program's flush, and reports that to nobody else, has lied about a later flush.
