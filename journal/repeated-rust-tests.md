# Repeating the Rust tests that use a clock

**Problem.** About one full run in four failed, each time in another test, after the same commit had passed.

**Method.** A loop ran the Rust tests that are not deterministic, except `qvol/disks`, each in its own namespaces as `tests/run.py` does. New and changed tests
got more runs. Each run had 1, 2, 4 or 20 random cores, and its files on tmpfs or on the disk. Other work kept the 32 cores at a load average of 30 to 240.

Load alone failed no test. So most later runs also had late threads: two processes in the test's pid namespace kept choosing a process, and held all or a third of
its threads for up to 100 or 200 ms, with `PTRACE_SEIZE` and `PTRACE_INTERRUPT`. That leaves out the tests that use `strace` or compare rates.

| Runs | Count | Failures |
|---|---|---|
| Under load alone | 6,014 | 0 |
| With late threads | 4,765 | 16 |

They cover 629 tests. Each of the 284 integration tests of `qvol` ran at least 4 times, so a failure in 1 of 100 runs can remain.

| Failures | Tests | Cause |
|---|---|---|
| 3 | One each of `discovery`, `markers` and `faults/host_disk` | [A kill returned before the node's sockets were closed](bugs/start-after-kill-finds-old-sockets.md). Fixed |
| 1 | `restarts::a_kill_after_execve_loses_no_write` | Its write moved the controller, and its reload came before one member had answered that. The refusal was right. The test now waits for a healthy volume |
| 10 | Three of `access`, one of `node_process`, one of `links::tests::network_faults` | The method: a held thread's `epoll_wait` or `recv` gets EINTR, which these tests do not expect. `node_process` discards the error, so its cause is inferred |
| 2 | `partitions::majority_side_serves_…` and `partial_partitions_cause_no_takeover_loop` | They counted 2 takeovers and allow 1. Probably the method, because a controller that is held for 200 ms may be replaced. Not traced, and unchanged |

**Regression cases.** The same loop ran new cases and a sample of old ones on the debug build, with 380 passes of 77 cases. Apart from mistakes in the loop's own set-up,
one run failed, without late threads: in `undone_deletions.missed_deletion_beside_silent_voter`, the host that had missed the delete removed its copy 1 s after its start, so status had nothing to report.
The delete was committed, so nothing was lost. The host had started 0.1 s after it, and probably got a config that was still queued, after which it obeys that controller's deletion.
That is unproven: 101 runs that aimed at this window did not repeat it. This case and `missed_deletion_beside_replaced_disk` now restart the controller's node first, which drops its queues.

**By reading.** Two tests of `ok-to-stop` changed their scripted fleet from a spinning thread, which had to run within the 1.8 s of the rechecks. The fleet now makes the
change in the call that the thread waited for. Neither had failed.

**Not covered.** An idle machine, on which a test can be faster than it expects.

## After 0bf81189

These ran on four cores, beside builds and soaks on the same cores.

| Tests | Runs | Failures |
|---|---|---|
| 30 cases that were added after 5fcbc93c | 300 | 0 |
| `missed_deletion_beside_silent_voter`, in further runs | 20 | 0 |
| `late_stale_voters` | 60 | 0. One run missed its fault, and the runner allows five attempts |
| The other cases that can miss their fault, except one of `discard_space_checks` | 95 | 0, and none missed it |
| `partitions::` | 28 | 0 |
| `many_frontends_behind_one_relay` | 5 | 0 |
| `many_readers_of_limited_volume`, one at a time | 8 | 0. The longest waits were 8 to 19 s, against its limit of 30 |
| The same, three at a time beside a build and two soaks | 6 | 6 |

Those six served 260 to 475 reads a second instead of 2,000, so the backlog alone took 27 to 49 s. The case now logs that rate. The runner gives it four cores of its own, so it is unchanged.
