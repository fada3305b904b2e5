# What the fixes cost against 011c162

Each bug's file has its own cost. This is the sum on the data path at a2d2ec27, which also has the speed work that followed 011c162.
The builds ran alternately, three times each, on an idle 32-core VM with one disk. All data verified.

```sh
python3 benchmarks/cpu q=target/release/qvol --volume-mib 128 --seconds 3 --rounds 1 --loads rate write-1 uniform-write zipf-write zipf-read large-write
```

| Load | 011c162 | a2d2ec27 | Median |
|---|---|---|---|
| Uniform 4 KiB writes a second | 75.1k, 74.8k, 71.6k | 54.1k, 59.3k, 44.3k | **-28%** |
| Zipf writes a second | 81.8k, 82.8k, 80.7k | 68.4k, 70.7k, 66.3k | **-16%** |
| Zipf reads a second | 250k, 295k, 257k | 291k, 279k, 268k | Within the range |
| 1 MiB writes a second | 677, 654, 632 | 742, 705, 654 | +8% |
| Median write at depth 1, µs | 313, 346, 358 | 346, 342, 346 | Within the range |
| CPU for a write at 2,000 a second, µs | 328, 352, 339 | 339, 339, 367 | Within the range |

The small writes' CPU rose by about 6%, so they mostly waited. The likely cause is no bug fix: since c17e6e6c, [a burst's first write-back never appended](appended-overwrites.md#when-a-burst-starts-to-append).
On a simulated device that alone costs 34% of a short burst's rate, and 3% after its fix. **The fix was not timed on an idle disk.**

The first suspect was that commits [wait for the marker's flush](bugs/foreign-flush-dropped-a-write-back.md). But a node makes that only every 2 s. One run had a switch for each suspect, and showed nothing:
three clusters wrote enough to put the disk into [its slow state](storage-large-writes.md#the-runs-at-175-mibs), and every variant ranged from under 13,000 to over 23,000 uniform writes a second.

## After the speed work

The same command at c0319a91, on a VM whose disk varied more. That commit has the [earlier appends](appended-overwrites.md), and larger batches for the I/O threads, which were reverted later.

| Load | 011c162 | c0319a91 | Median |
|---|---|---|---|
| Uniform 4 KiB writes a second | 49.6k, 64.4k, 44.8k | 43.6k, 54.6k, 69.3k | Within the range |
| Zipf writes a second | 39.7k, 76.6k, 78.8k | 36.7k, 51.4k, 61.2k | **-33%**, within the range |
| Their median latency, ms | 3.0, 2.7, 2.6 | 3.9, 3.7, 3.7 | **+38%** |
| Zipf reads a second | 203k, 247k, 287k | 288k, 249k, 277k | Within the range |
| 1 MiB writes a second | 653, 318, 659 | 686, 554, 573 | Within the range |
| Median write at depth 1, µs | 383, 367, 383 | 330, 362, 358 | -7% |
| CPU for a write at 2,000 a second, µs | 390, 345, 342 | 383, 382, 356 | Within the range |

So this run neither shows nor excludes the loss in uniform writes. Zipf writes were slower in each pair, at about the same CPU. **That is still untraced.**

A volume that needs a rebooted host beside a dead one [waits 4 s](bugs/reverted-machine-beats-late-voter.md), and a full export takes about twice as long. [The restart storm](restart-storm.md) has its own entry.

## After the later fixes

The same command at 0495d3ff. The VM's disk varied much, and every pair of ranges overlaps.

| Load | 011c162 | 0495d3ff |
|---|---|---|
| Uniform 4 KiB writes a second | 57.9k, 52.4k, 51.7k | 51.9k, 67.5k, 71.4k |
| Zipf writes a second | 38.0k, 90.3k, 45.0k | 45.3k, 74.4k, 74.1k |
| Zipf reads a second | 205k, 271k, 206k | 271k, 265k, 271k |
| 1 MiB writes a second | 416, 678, 592 | 621, 622, 648 |
| Median write at depth 1, µs | 346, 354, 412 | 403, 383, 317 |
| CPU for a write at 2,000 a second, µs | 344, 375, 388 | 380, 370, 343 |

## After the last fixes of the core

The same command at fe0f7bdb. Every pair of ranges overlaps, and all data verified. The median of 1 MiB writes is 13% lower.

| Load | 011c162 | fe0f7bdb |
|---|---|---|
| Uniform 4 KiB writes a second | 43.5k, 70.1k, 42.7k | 40.3k, 43.9k, 71.2k |
| Zipf writes a second | 35.8k, 70.5k, 44.6k | 64.8k, 32.9k, 76.4k |
| Zipf reads a second | 247k, 295k, 269k | 268k, 217k, 292k |
| 1 MiB writes a second | 719, 621, 744 | 668, 628, 332 |
| Median write at depth 1, µs | 354, 399, 358 | 537, 342, 338 |
| CPU for a write at 2,000 a second, µs | 364, 373, 357 | 387, 355, 356 |

In one run of the stall benchmark each, the worst wait of `slow-link` was 341 ms at b2899949 and 1,304 ms at 0bf81189. That was not traced. The [other rows](../docs/stalls.md) that met their targets still do, but `disk-failed` did not run.
