# The comparison's first full runs

`docs/performance.md` has the figures.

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
