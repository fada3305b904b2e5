# One pool for all tests

**Problem.** The CI took 38 minutes on 32 cores. Its phases ran in series, `cargo test` ran 49 binaries one after the other, and each regression case
reserved a core although most sleep: 744 cases took 20,400 s and used 3,400 s of CPU, on a busy machine. Latency assertions shared cores with whatever else ran, and failed
now and then. A missing prerequisite passed as a skip.

| Option | Result |
|---|---|
| nextest for the Rust tests, beside the cases' runner | Two schedulers cannot give a test cores of its own, and it is one more tool to install. Not built |
| Pin each test to exactly the cores that it declares | A case that declares one core has bursts of four nodes and a client. Not built |
| **Sets of four cores: one exclusive test, or sleeping tests by their recorded CPU use** | Chosen |

The first run had no recorded costs, so the audit's jobs of 110 to 180 s started last. With costs, the pool took 935 s at a load average of 50 to 120 from other work.
Deterministic tests run at `SCHED_IDLE` beside the rest. That alone does nothing against a node that has called `setsid`, because the kernel's autogroups share the CPU among
sessions first. So each also gets a session of its own, with the lowest weight.

**What the pool found.** `node_serves_while_its_predecessor_waits_for_a_hung_disk`, the test that had failed now and then, hung every time. My first guess was the new
network namespace's `max_dgram_qlen` of 10, but the machine's own is 10 too. The stopping predecessor sends a notification every 5 ms, to the same path as its successor.
The test did not read that socket, so the successor's control thread blocked in `send`, and never retried its ports. Each node now has its own socket.

**Left.** The longest deterministic test takes 160 s of CPU, which bounds `scripts/check`. No full run on two cores was made; the recorded costs suggest several hours.

## From 23 to 40 minutes

The slow run took 1,016 s to prepare and 1,378 s to test. The longest preparation was the four earlier releases, which built one after the other: 607 s on a busy machine, beside 419 s for the next.
They now build side by side. The tests' time depends on their reservations, not on the CPU: beside other work that used most cores, they took 1,279 s. 215 cases had no recorded cost, so each reserved a whole core,
and the longest started last. They have one now.

The tests need about 15 GB of free disk on a file system of 250 GB. Below that, nodes admit no new replica, and the audit aborts.
