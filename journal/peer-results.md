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
