# Storage: io_uring or threads, and direct I/O or the page cache

The budget is about 6 µs of CPU per replica write, and a sweep issues about one request per write. So
the cost of a request decides.

All figures in the storage entries come from `engine_bench`: three engines on one virtual disk of an
otherwise idle 32-core VM (ext4 without a journal), 256 writes in flight each, data verified. Rates are
per engine, which equals guest writes. CPU is the whole machine's, per replica write. Variants
alternated, and each cell lists the runs. The disk drifts by about 20% between runs. The variants
that lost are in commit `a0eb80c`, behind switches that its benchmark takes as arguments.

Here: 8 prefilled volumes of 192 MiB and a 48 MiB WAL, which is the ratio of 8 × 1 GiB to the default
WAL; 1.5 s per run after 0.5 s of warm-up.

| Variant | Uniform writes/s | CPU, µs | Zipf 1.1 writes/s | CPU, µs | Uniform p99.9, ms |
|---|---|---|---|---|---|
| **io_uring, `O_DIRECT`** | 24.9k, 27.9k, 25.0k | 14.5, 12.0, 14.3 | 36.8k, 45.4k, 45.1k | 10.1, 8.8, 9.8 | 27, 24, 28 |
| The same with `DEFER_TASKRUN` | 30.6k, 27.7k, 29.8k | 13.3, 12.8, 14.8 | 50.3k, 44.5k, 44.4k | 8.2, 8.5, 9.3 | 20, 24, 22 |
| Worker threads, `O_DIRECT` | 24.0k, 25.3k | 71, 65 | 41.3k, 34.8k | 40, 38 | 29, 26 |
| io_uring, page cache | 9.8k, 9.8k | 96, 86 | 15.9k, 15.7k | 59, 64 | 419, 417 |

The last two rows have two runs, because the third round hung in the `DEFER_TASKRUN` variant.

## Threads

They reach nearly the same rate, since the disk is the limit, at four to five times the CPU: each
request wakes a worker, and then the loop. At depth 1 the median is 330 to 340 µs against 240 to 250.
They stay as the fallback for hosts that disable io_uring, and run the rare requests (open, punch,
unlink) in both backends.

## The page cache

Block and table files were opened without `O_DIRECT`, and our block cache was off. Buffered writes return
at once, so the whole generation reaches the disk in the final `fdatasync`, with no cap on its queue
depth and no progress to pace writers by. That gives stalls of 400 ms. A buffered design could be
tuned with `sync_file_range`, but not out of seven times the CPU. The page cache would serve repeated
reads from all of the host's free memory, which the guests need. With our own 256 MiB cache, one engine
reads 8 GiB at 318k, 329k and 347k/s under zipf 1.1. Uniform reads reach 114k, 141k and 139k/s, where
fio reaches 138k, 137k and 145k/s; about 3% of them hit the cache.

## Wrong guesses

- `DEFER_TASKRUN` was expected to save CPU by batching completions. It saved none that shows, though the
  uniform rate was perhaps 10% higher. It ties the engine to one thread, and the loop that drained
  completions spun for ever when the kernel left `IORING_SQ_TASKRUN` set (reproduced, and seen in gdb).
  It was adopted later, to [suppress a wake-up](third-copy.md#the-controllers-own-disk).
- The 6 µs are missed: 7 to 8 µs under zipf with a 128 MiB WAL, 13 to 15 µs uniform. About 70% of
  a profile is the kernel, so only fewer requests would help
  ([storage-layout.md](storage-layout.md)).
