# The comparison's full runs

[Earlier figures](earlier-figures.md) has the tables of the versions before 0.3.0.

- The sustained comparison with Vitastor ran three rounds. The comparison of all systems was interrupted in its
  second round, when a build started on the machine, so it has two runs of qvol and Ceph and one of the others.
  Its ratios near a target (4.14x and 1.98x) are within the noise. The interrupted turn is not counted.
- Vitastor was expected to be the best peer for small writes, so only it got the long runs. In the short runs
  Ceph was ahead of it, at six times the CPU. The sustained ratio against the best peer is therefore not measured.
- Uniform reads reach 66k a second where the engine alone reaches 114k to 141k. The difference lies outside the
  engine, and has not been profiled.
- Latency at depth 1 read 730 µs here on three nodes, and 539 µs on six nodes of another machine at an earlier
  commit. It is 11% slower than at `baseline` ([baseline.md](baseline.md)). Neither difference is explained.

## The sustained comparison of all systems

Three rounds of `fd59f6e` with volumes of 1 GiB, and Ceph running as long as qvol. One earlier round of `ea5ccb3`
with Ceph's rows at 4 s had shown 5.45x for zipf writes; the three rounds show 3.74x, with qvol's own runs 32.5k to
46.5k apart. Single short runs had also shown 16k to 18k writes a second on one volume. Those used 128 MiB, on
which the sweep merges neighbouring blocks. On 1 GiB it does not, and the rate is 9.5k, below `baseline`'s 10.9k.
Paced punches recover part of that ([storage-large-writes.md](storage-large-writes.md)). The likely rest is the
sweep's requests ahead of the WAL's in the one disk queue, more so since they are submitted in batches. That was
not measured, so this row has not been pursued to its limit.

It was [pursued later](storage-checkpoints.md#one-volume-at-depth-16), and that guess was wrong.

## The comparison after the sweep's skip

The sequential writes now run last, so that their punches fall into no other row. In all, the machine was slower than
for `fd59f6e`: `baseline` fell from 40.1k to 36.1k zipf writes a second, and Ceph from 12.2k to 9.3k. So the step from 3.74x
to 4.68x is mostly Ceph's. The ratio to `baseline` shows qvol's share: from 1.14x to 1.21x for zipf, and from 1.04x to
1.07x for uniform writes.

- A first attempt, on `40d3da6`, was stopped for a product fix. Its one whole round gave 42.6k zipf writes against Ceph's
  10.9k (3.9x), 19.7k uniform ones against 9.8k (2.0x), and 477 µs at depth 1 against Vitastor's 1,117.
- The published run was paused three times for a build. One pause came inside qvol's second turn, whose uniform row
  then ran for 80 s beside the compiler, and gave 17.1k.
- Its binary was replaced before the third round, so the results file names only the first of the two builds.

Depth 1 read 704 µs, against 500 before. Two comparisons with `89f4d0d` showed no clear regression. In six alternating
runs of 2 s, the new build took 519 to 1,870 µs and the old 508 to 1,262 (medians 1,037 and 542). In eight more, with the
order reversed, they took 446 to 671 and 450 to 1,885 (488 and 495). So both have slow runs ([traced later](stall-tails.md#slow-runs-at-depth-1)), and
their fast runs are at the [roofline](data-path.md) of about 450 µs.

## The comparison of the first release

`14ad76f`, three whole rounds with one build and nothing beside them. Zipf writes came to 6.54x, but only because Ceph fell
from 9.6k in the first round to 7.1k in the other two; `baseline` was level, at 36.0k, and qvol 1.29 times that. Sequential
writes met both their targets, with a range of 287 to 443 MiB/s that spans the earlier miss, so nothing is shown to have changed.
CPU at 2,000 writes a second was 346 µs, against 301 in the last comparison, with `baseline` at 385 against 376. That was not traced.
Depth 1 stayed at 666 µs, level with `baseline`, although a fresh cluster gives [about 450](stall-tails.md).

The workloads came out up to 25% below those of `60b0112`, so `14ad76f` ran against `6a501ce` in three alternating rounds.
Most of that is the machine: `6a501ce` was slower too, and the ranges of six `requests` rows overlap. Two rows were lower in every round, and both read:
unaligned writes by 7% (24.3k against 26.0k), and 70% reads by 5% (96.8k against 102.3k). That was not traced; the read hedge changed
between the two builds. CPU per write on XFS, 99 µs for `fd59f6e`, was 122 to 155 µs for `6a501ce` and 131 to 141 for `14ad76f`.

## The mapped layout against version 0.2.0's default

These are medians and ranges of three alternating runs of `qvol bench` for 4 s, each verified, on the three nodes of `qvol dev up` with 8 prefilled volumes
of 384 MiB. Version 0.2.0 used its default, the sparse layout, and "now" is commit 2ade690. The machine is a 32-core EPYC VM with one disk, whose host was busy during the third
round, so the ranges are wide. Small writes on tmpfs were slower in every round.

| Load | On | 0.2.0 (1/s) | Now (1/s) |
|---|---|---|---|
| 1 MiB sequential writes, depth 8 | Disk | 152 (139 to 165) | 313 (107 to 369) |
| | tmpfs | 1,255 (715 to 1,321) | 1,357 (1,009 to 1,363) |
| 4 KiB uniform writes, depth 32 | Disk | 10.7k (7.8k to 14.2k) | 15.7k (14.4k to 31.7k) |
| | tmpfs | 88k (71k to 92k) | 79k (51k to 82k) |
| 4 KiB writes, zipf 1.1, depth 32 | Disk | 8.6k (7.4k to 29.6k) | 23.2k (22.6k to 49.2k) |
| | tmpfs | 140k (75k to 145k) | 103k (59k to 107k) |
| 4 KiB reads, zipf 1.1, depth 32 | Disk | 192k (179k to 222k) | 226k (100k to 228k) |
| | tmpfs | 213k (136k to 234k) | 225k (112k to 230k) |
| 4 KiB writes, depth 1, one volume | Disk | 2,130 (2,036 to 2,311) | 2,067 (1,308 to 2,381) |
| | tmpfs | 4,092 (2,437 to 4,364) | 4,817 (2,279 to 5,399) |

## Version 0.2.0 against 63c5d30

These are medians and ranges of five alternating runs of `qvol bench` for 2 s, on the three nodes of `qvol dev up` with 8 prefilled volumes of 64 MiB,
on an idle 32-core machine.

| Load | 63c5d30 (1/s) | 0.2.0 (1/s) |
|---|---|---|
| 1 MiB sequential writes, depth 8 | 615 (577 to 643) | 622 (597 to 668) |
| 4 KiB uniform writes, depth 32 | 42.0k (39.3k to 46.1k) | 44.3k (38.7k to 46.5k) |
| 4 KiB reads, zipf 1.1, depth 32 | 141k (121k to 172k) | 115k (113k to 144k) |
| 4 KiB writes, depth 1, one volume | 2,295 (2,071 to 2,393) | 2,041 (1,786 to 2,402) |

## Version 0.3.0

Commit 69ed4b66, in ten minutes on an otherwise idle machine. That forced volumes of 128 MiB and runs of 2 s, and ended the thin rows in their second round. `baseline` did not fit.

- Both peers were slower than for 0.2.0's targets (Ceph 9k against 22k zipf writes a second), and 0.2.0 was not. The hypervisor's steal time was 4 to 13% during Ceph's turns, and at most 1% otherwise.
- At depth 1 this version took 469, 689 and 696 µs, and 0.2.0 took 427 to 446. On a fresh cluster of another machine it took 322 µs. The row follows the uniform writes, so their write-backs are the first suspect.
- Ceph's programs came from Debian 13's packages, and its OSD finds its classes only if it starts in `/usr`. Vitastor 3.2.3 had `cpp-btree` at 5dc1087, as before.
