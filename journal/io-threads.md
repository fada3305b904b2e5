# Using more cores for one host's guests

## Problem

The gateway's thread capped a host at 56,000 to 65,000 writes a second, or 450 to 550 MiB/s. With four disks, the busiest shard was then under a quarter busy.
The targets are 100,000 writes a second and 1 GB/s for one host's guests, and 3.2 times the writes of one disk from four.

## Options

| Option | Outcome |
|---|---|
| Several gateways, each with some volumes | Not built. It alone scales without limit. But lookups, calls, witnesses, status, the memory budget and the planned restart all assume one owner, and each gateway adds ticks and links |
| Further gateways as frontends with an id of their own, as in `qvol attach` | Not built. Status would name controllers that are no hosts, and the local shards would be reached through TLS |
| Threads that own the sockets | Not built. Every write would have two more wake-ups, also under light load |
| **Tasks that borrow a link's send key, only while the loop is saturated** | Kept. The wire, the protocol and the simulator do not change |

## Results

`benchmarks/cpu` on an idle 32-core EPYC VM: three nodes with four disks each on tmpfs, and 8 guests on one host. Cells are medians (ranges) of three
alternating runs of 1.5 s. CPU is µs for each request. Only rows of one table are comparable.

| | 4 KiB writes, k/s | Gateway; I/O threads | 1 MiB writes a second | Gateway; I/O threads |
|---|---|---|---|---|
| No I/O threads | 65.5 (49.3 to 65.5) | 15.3; 0 | 547 (547 to 590) | 1,825; 0 |
| Send tasks on Rayon's pool (ef84b6b3) | 77.8 (76.8 to 85.1) | 12.5; 11.7 | 1,085 (1,074 to 1,169) | 792; 1,754 |
| **On a pool that wakes one thread for all tasks** | 89.1 (77.5 to 89.6) | 11.0; 9.0 | 1,273 (1,255 to 1,323) | 670; 1,552 |

A wake-up costs about as much as a task of small writes. Rayon woke a thread for each task, and its idle threads spin. Now the loop wakes at most one,
which wakes the shards, and another I/O thread only if 192 KiB wait for each. Reads stay at 131,000 to 148,000 a second, since they use the local replica.

| Other loads | No I/O threads | With them |
|---|---|---|
| One disk, one host's 4 KiB writes: k/s; CPU of all nodes | 61.3 (48.7 to 64.4); 66 | 69.5 (67.6 to 69.5); 73 |
| One disk, one host's 1 MiB writes | 573 (545 to 611); 6,021 | 628 (568 to 636); 6,503 |
| 24 guests on three hosts, one disk each | 73.7 (67.3 to 85.3); 107 | 70.6 (68.3 to 82.9); 115 |
| The same, four disks each | 129 (128 to 132); 100 | 158 (131 to 173); 109 |
| Light guests' p99 beside 1 MiB writes, ms | 4.8, 4.0, 3.4 | 3.7, 3.2, 3.2 |
| 32 spinning processes, on a disk: k/s; p99 in ms | 19.2 (18.8 to 22.1); 29 | 20.5 (18.5 to 21.5); 36 |

So a saturated host pays up to a tenth more CPU, and gains nothing where its one shard is the limit.

## What failed

An earlier build, on Rayon's pool. Each row adds to the one above.

| | Four disks: 4 KiB writes, k/s; CPU | One disk: the same | One disk: 1 MiB writes; CPU | One disk: reads, k/s; CPU |
|---|---|---|---|---|
| Send tasks | 66.5; 87 | 61.1; 85 | 596; 8,013 | 124; 17 |
| Tasks that read and decrypt a link (d162509e) | 65.9; 89 | 63.6; 99 | 594; 10,300 | 124; 16 |
| Tasks that send NBD replies | 63.7; 94 | 65.1; 96 | 578; 10,700 | 109; 24 |

Read tasks took a quarter off the busiest shard for large writes, and the rate did not follow. Why was not traced. Reply tasks did not relieve the gateway of
small writes at all, and gained 11% of the reads only with four disks. Neither was timed on the later pool.

## Reading the clients' small writes

With the send tasks, one host reached 89,000 writes a second, and four disks gave 2.2 times one. Receiving a client's bytes, copying each payload, allocating it and computing its
checksum then took 30% of the gateway's thread, in a profile on a busy machine. Each touches data that another core has just written.

A task that only called `recv` would leave that cache miss to the gateway's copy. So a task also copies the payloads and computes their checksums. It leaves the input as it is, and
the gateway decodes and admits each request as before. The copies are only a cache, so hangups, NBD_CMD_DISC and a planned restart see nothing new. Each of them first takes the input
back, which cancels a task that has not started. Large writes, TLS connections and light guests are read by the gateway.

The same method, on tmpfs, with one build and a switch:

| Small writes | Without read tasks: k/s; gateway's CPU; all CPU | With them |
|---|---|---|
| 8 guests on one host, four disks | 82 (76 to 94); 11.9; 79 | 95 (90 to 109); 9.5; 79 |
| 24 guests on three hosts, four disks | 190 (189 to 214); 14.4; 82 | 234 (202 to 242); 11.3; 79 |
| The same, one disk | 96 (95 to 106); 19.4; 79 | 92 (86 to 98); 18.2; 90 |

So they cost a seventh more CPU where one disk is the limit, and gain nothing there. Light guests' latency beside them was not measured.

The gateway still makes about half of the reads, probably because a deep queue counts as light while all of it is in the socket. The commit "Use read tasks for a deep queue that is
wholly in its socket" changes that. It is reverted, because it was never measured.

## The CPU of large writes

011c162 took 34% more CPU for a write of 1 MiB than 0.2.0. On an idle 32-core VM with one disk, the I/O threads explain all that was left of that.
`benchmarks/cpu --volume-mib 256 --seconds 1.5 --rounds 2 --loads large-write`, in three alternating runs, at optimization level 2 without LTO. The two groups of rows are from two machines:

| | Writes a second | CPU for each, µs | Context switches |
|---|---|---|---|
| 0.2.0, mapped | 591, 601, 611 | 4,864, 4,614, 4,507 | 26 |
| Tasks of 256 KiB | 660, 700, 770 | 5,449, 5,137, 4,718 | 38 |
| `io_threads = 0` | 592, 618, 614 | 4,672, 4,341, 4,315 | 26 |
| | | | |
| Tasks of 256 KiB | 722, 656, 644 | 5,130, 5,456, 5,599 | 40 |
| That, and a payload is decoded as a slice of its frame | 672, 661, 654 | 5,390, 5,404, 5,503 | 40 |
| The slices, and a second thread only for a backlog of 1 MiB | 606, 588, 600 | 5,304, 5,567, 5,483 | 36 |
| The slices, and tasks of 768 KiB | 742, 682, 701 | 4,678, 4,996, 4,946 | 26 |

So the cost was the wake-ups for each task. The slices save a copy that is 3% of the profile, but no run resolved that, and they needed a thread-local variable, so they were dropped.

The large tasks were dropped too, so **a large write still takes about 11% more CPU than in 0.2.0**, at a 16% higher rate. The commit "Give I/O threads larger batches without a light guest" has them, for connections without small messages.
With it, `host-large-write` on a busy machine resynced healthy members in 4 of 5 runs, by up to 290 MB, against none of 5 alternating runs with small tasks. Why those members were skipped was not traced.

The first machine also ran `benchmarks/isolation --rows large-reads --nodes 3 --seconds 3`, because 011c162 had once read at 55% of 0.2.0's rate there. No loss is left:
2,612, 2,667 and 2,445 MiB/s for 0.2.0, and 2,289, 2,667 and 2,776 now. The light guests' p99 was 6.5, 6.0 and 5.7 ms, and 8.7, 6.0 and 5.9.

## What remains

Four disks give 2.5 times the writes of one, against a target of 3.2. At 234,000 writes a second the three nodes use 18 of the machine's 32 hardware threads, beside 24 of fio. The target would need
23, so one machine can hardly show it. A single gateway still bounds a host, but near the 140,000 writes a second at which a 10 Gb link ends.
