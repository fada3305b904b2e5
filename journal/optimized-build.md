# The package's binary is built with a profile

**Problem.** The profile of a request is flat, and at low rates most of the time goes to cold caches. Code layout and inlining across crates help all of it at once.

**Choice.** `scripts/build-optimized` builds an instrumented binary, trains it on four nodes, and builds again. A stored profile would let `cargo build` use it, but would be
megabytes that go stale with each change and each compiler. The training loads are mixed reads and writes of sizes, depths and skews that no benchmark reports.
LLVM optimizes untrained code for size, so they include partial blocks, a snapshot, a failover and a resync. Discards, NBD over TLS and `attach` are not trained, and were not timed in this build.

A node writes its profile only when it exits, so the script stops the nodes with SIGTERM. The load generator is the same binary, and its profile is discarded.

## Build time

From a clean checkout, each on 8 cores of a 32-core EPYC VM that ran the others at the same time. A plain release build took 253 s.

| Settings | Time | Outcome |
|---|---|---|
| Fat LTO, one codegen unit | Over 18 minutes, on another day | Its last step runs on one core, twice |
| Thin LTO, one unit, no debug information | Stopped after 520 s | |
| **Thin LTO, 16 units, no debug information** | 429 s | Kept. The package is stripped anyway |
| Thin LTO, 16 units, `-split-machine-functions` and `-z keep-text-section-prefix` | 486 s, with debug information | No faster in general: last column below |

## Gain

`benchmarks/cpu` on that VM, idle: medians (ranges) of three alternating runs of 1 or 1.5 s, with the data verified. CPU is µs for each request.

| Load | Plain | Optimized | With split functions |
|---|---|---|---|
| `rate`: CPU | 363 (359 to 391) | 318 (296 to 326) | 321 (319 to 324) |
| `rate`: median latency, µs | 848 (725 to 913) | 692 (594 to 774) | 758 (717 to 782) |
| `rate-spread`: CPU | 437 (422 to 471) | 362 (354 to 367) | 371 (370 to 391) |
| Of that, in user space | 218 | 148 | 159 |
| `write-1`: median latency, µs | 322 (305 to 334) | 309 (305 to 330) | 285 (264 to 317) |
| `write-16`: k/s; CPU | 16.2 (14.8 to 18.2); 106 | 17.1 (16.9 to 17.6); 92 | 17.5 (16.5 to 18.2); 86 |
| `host-write`, four disks on tmpfs: k/s; CPU | 95 (90 to 109); 79 | 112 (95 to 117); 69 | 105 (86 to 119); 72 |
| `zipf-read` on tmpfs: k/s; CPU | 312 (238 to 318); 15.9 | 351 (321 to 387); 12.6 | 369 (292 to 414); 12.7 |
| `large-write` on tmpfs: MiB/s; CPU | 546 (543 to 607); 5,852 | 562 (543 to 564); 5,450 | 574 (568 to 599); 5,390 |

On 0.2.0, a profile that was trained on the measured loads saved 16% of the CPU at 2,000 writes a second, and fat LTO alone 7%. Both together were never measured.
