# CPU and latency of the data path, outside the storage engine

The goals: under 49 µs of CPU for a durable 4 KiB write on all three nodes together, about 500 µs at
depth 1, 200k zipf reads a second, and the least CPU at a rate where nothing batches.

"Quiet" figures are from an otherwise idle 32-core EPYC VM with all replicas on its one disk:
`benchmarks/compare --seconds 3 --volume-mib 128`, variants alternating, three rounds, data
verified. Runs this short compare variants; they are not sustained figures. "Shared" figures are from
the same kind of VM at a load average of 5 to 80, where only shares of a profile repeat.

## Roofline (shared, load average 8)

| Primitive | Cost |
|---|---|
| An empty system call | 0.2 µs |
| Sleep in `epoll_wait`, wake, read 4 KiB, reply: Unix / TCP | 26 to 31 / 31 to 36 µs of CPU; round trip 65 to 100 µs |
| Write and read without a wake-up, 4 KiB: Unix / TCP | 3.4 / 8.0 µs |
| The same, 64 KiB | 11 / 15 µs |
| Direct 8 KiB write / with `fdatasync` | 31 / 48 µs of CPU; 84 / 169 µs elapsed |
| AES-128-GCM, from its share of the 1 MiB profile | 5.8 GB/s, so 0.7 µs a block |

In this VM a wake-up costs about 25 µs, as much as 125 system calls or 35 encryptions of a block.

- **Batched**, a write needs four AES passes (2.8 µs) and three socket transfers (2.5 µs), plus the
  disk's share. Measured: 36 µs, with 0.06 sleeps a write. About half is the kernel.
  In user space no function of ours reaches 2%.
- **Unbatched**, a write needs eight wake-ups: the request, two appends, three disk completions and
  two acknowledgements. With three disk submissions (25 µs each) and five sends (12 µs each) that is
  335 µs. Measured at 2,000 writes a second on six nodes: 448 µs (431 to 449), of which about 20 is
  the six nodes' idle cost. At depth 1, 6.7 sleeps were counted for each write.
- **Depth 1** needs fio's own round trip (152 µs against a null server), one between peers (80 µs),
  and a durable write (169 µs, plus two wake-ups), so about 450 µs. Measured: 539 µs (507 to 541).
- **1 MiB writes** to one volume reached 365 MiB/s (351 to 371), before the WAL overlapped large
  batches. Faster builds did not move that, and three copies of it are the 1.1 GB/s that the disk takes
  in durable 256 KiB appends, so the disk is the likely bound. That was not confirmed.

## Changes, each by itself (quiet; median and range)

| Change | Before | After | Decision |
|---|---|---|---|
| Send to peers before the local disk submission: depth 1 | 573 µs (515 to 620) | 539 µs (507 to 541) | Kept. The ranges overlap; the medians differ by about one submission |
| mimalloc: zipf writes a second | 60.2k (59.5 to 60.7) | 61.6k (60.3 to 61.9) | Rejected then; [kept later](#second-round) |
| mimalloc: CPU for each | 36 µs (35 to 36) | 34 µs (33 to 35) | |
| mimalloc: zipf reads a second | 248k (196 to 253) | 264k (210 to 267) | |
| Fat LTO, one codegen unit: zipf writes | 60.2k, 36 µs | 60.3k (54.6 to 65.7), 34 µs (33 to 38) | Rejected |
| Fat LTO, one codegen unit: zipf reads | 248k | 276k (233 to 285) | |
| At least 150 µs between iterations: CPU at 2,000 a second | 448 µs | 526 µs (508 to 594) | Rejected |
| The same: depth 1 | 539 µs | 848 µs (833 to 924) | |

**mimalloc** halves the allocator's share of the write profile (8.7% to 4.2%, shared). But a node that
has gone idle after load keeps 35 MiB of anonymous memory instead of 12, against a budget of 64 MiB
for everything, and the unbatched shape that hosts really see is not allocator-bound.

**Fat LTO** gives 11% on cached reads, which are past their target, and nothing certain on writes. It
serializes the last step of the build that every new user waits for. A packager can set
`CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`.

**Coalescing wake-ups** was the wrong guess. The idea was that of interrupt moderation: sleep until
150 µs after the previous iteration began, and handle several events at once. But the events of one
write are a disk write apart, so the sleep usually ends before the next event and is itself one more
wake-up. With all six hosts at 2,000 a second (shared), gaps of 100 and 250 µs gained nothing either:
250 µs of CPU against 222, within the noise. Group commit already coalesces as the disk gets busy.

## Second round

On an 8-core EPYC VM whose speed drifts by 25% within a minute. Runs of 3 s with a restart between them could
not resolve 10%. So each variant kept its own three nodes running, and fio took turns on them for 1 s, 6 to
11 times, on prefilled volumes of 16 to 128 MiB. A ratio is the median over those rounds, and is uncertain by
about 0.03. The data was not read back, and the figures are not sustained ones.

| Change | Load | CPU for each write, µs: before; after | Ratio | Decision |
|---|---|---|---|---|
| `DEFER_TASKRUN` alone | 2,000/s | 316 (272 to 337); 314 (281 to 330) | 0.99 | Kept, for the next row |
| With it, [no wake-up for the controller's own disk](third-copy.md#the-controllers-own-disk) | 2,000/s | 316; 303 (279 to 317) | 0.97 | Kept |
| | Zipf | 46 (38 to 50); 46 (41 to 47) | 1.01 | |
| Those two and mimalloc | 2,000/s | 316; 289 (279 to 309) | 0.91 | Reverted, see below |
| | Zipf | 46; 42 (40 to 44) | 0.93 | |
| Those two and a hedge delay of at least 5 ms, so that no wait reprograms the timer | 2,000/s | 316; 302 (274 to 321) | 0.95 | Rejected: within the noise of 0.97 |
| Fat LTO, one codegen unit, on top of all kept changes | 2,000/s | 423 (361 to 471); 407 (360 to 462) | 1.03 | Rejected again |
| | Zipf | 45 (41 to 50); 43 (38 to 49) | 1.00 | A clean build took 7 minutes, against 3 |
| Prefetching the arena's next block | Zipf | 47 (38 to 55); 49 (37 to 51) | 0.98 | Rejected: `memmove` stayed at 6% |

The two ratios of fat LTO are quotients of ratios against the first build. Its build shared the cores with
another for two minutes.

Two kept changes were not timed by themselves. [Crossed dials](transport.md#simultaneous-dials) now agree on
one connection, which cut the TCP segments for each write from 3.5 to 2.2 at 2,000 a second, and from 4.4 to
2.3 at depth 1. Up to four checksums are inline, which saves seven small allocations for each write.

All together, and with the other changes of the same day, among them the sweep's skip of replaced blocks:

| Load | Before | After | Ratio |
|---|---|---|---|
| 2,000/s, CPU in µs | 338 (252 to 433) | 318 (309 to 406) | 0.95 |
| Uniform, CPU in µs | 61 (47 to 75) | 56 (38 to 66) | 0.91 |
| Zipf, CPU in µs | 49 (43 to 53) | 45 (41 to 50) | 0.90 |
| Depth 1, writes a second | 2,287 | 2,313 | 0.99 |

**mimalloc's idle memory** came from its transparent huge pages. 25 s after a zipf load, a node had these
resident MiB:

| glibc | mimalloc | Purging parts of huge pages | Huge pages turned off in `main` | Built without huge pages |
|---|---|---|---|---|
| 22 to 23 | 50 to 64 | 54 to 63 | 38 to 56 | 29 to 30 |

`main` is probably too late because the first arena is already mapped. The crate's `no_thp` feature calls
`prctl` for the whole process, which the engine's buffers would pay for, so `.cargo/config.toml` sets a define.
The rows above that name mimalloc still had huge pages; the totals do not.

That holds only where the kernel gives huge pages on request. With `transparent_hugepage=always`, three nodes with
45 replicas idled at 43 to 73 MiB, against glibc's 23 to 24 and a limit of 64. Reserving mimalloc's arena before `main`
and advising against huge pages gave 59 to 63 MiB, because that arena was no longer trimmed. In a short soak
`qvol attach` also grew by 31 MiB. Those risks outweigh 6% of the CPU, which met no further target, so the allocator
is glibc's again. `d03070e` has mimalloc, and the totals above include it.

glibc now keeps 16 MiB of free heap until the process is idle, which avoids regrowing it for large requests. With the
other changes, a 1 MiB write took 4.2, 4.5 and 4.8 ms of CPU, against 4.3, 4.8 and 5.4.

**What is left** at 2,000 a second is the kernel: sends take 31% of the profile, disk submissions 29% and
context switches 17%. In batched writes, `memmove` and AES take 6% each, and no function of ours reaches 3%.
Holding writes until the previous round trip ends would batch them among three nodes. It was not built,
because it adds latency and gains nothing among 100 peers.

An error of method: a sum over `/proc/PID/task` loses the time of threads that exit, so use the process's CPU clock.

## Built in from the start, so not measured separately

- A short read counts as a drained socket, which saves the read that returns `EAGAIN`.
- A client socket is watched for room only while it is full. A Unix socket that is always watched
  wakes the loop whenever the client reads a reply.
- Each iteration makes one write for each connection. Replies under 32 KiB are copied into one
  buffer; larger data is passed to `sendmsg` by reference.
- A large write is received straight into its final buffer. A small one is copied out of the input
  buffer, so that a block which waits for a quorum does not pin 128 KiB.

## Not built

- Sockets on io_uring. A write at depth 1 makes about 25 system calls on all nodes, whose entry costs
  5 µs of 450. The wake-ups would remain.
- Delaying the third replica to save two wake-ups. At 133 writes a second for each volume, it would
  have to lag by 50 ms before it had anything to batch, and could no longer hide a slow disk. That was
  a wrong guess: see [third-copy.md](third-copy.md).
- Encrypting and sending on other threads. For 1 MiB writes the controller's thread spends 37% in
  `send` and 20% in AES, about 1.9 ms for each MiB in all, which caps one node near 500 MiB/s. Two
  copies at that rate nearly fill a 10 Gb link.
