# The package's binary is built with fat LTO and a profile

**Problem.** The profile of a request is flat, and at low rates most of the time goes to cold caches. Code layout and inlining across crates help all of it at once.

**Choice.** `scripts/build-optimized` builds an instrumented binary, trains it on four nodes, and builds again. A stored profile would let `cargo build` use it, but would be
megabytes that go stale with each change and each compiler. The training loads are mixed reads and writes of sizes, depths and skews that no benchmark reports.
Fat LTO stays out of the `release` profile, because its last step takes minutes on one core, and every test run builds that profile.

A node writes its profile only when it exits, so the script stops the nodes with SIGTERM. The load generator is the same binary, and its profile is discarded.

**Not measured on this version.** On 0.2.0 the profile saved 16% of the CPU at 2,000 writes a second, and fat LTO 7%. The script took 21.6 minutes, and 33 of CPU, on a busy machine.
On an idle one it had not finished after 18 minutes, which ended the comparison. Try `codegen-units` above 1 first.
