# Creates are refused because healthy hosts "do not qualify"

**Found by** an independent model-run test of the size limits.

**Symptom.** On three healthy hosts, repeated `volume create --count 1000` refuses hundreds of volumes with exit code 5. That began at about 4,000 replicas a host on four cores, and in the first or second batch on two busy cores.

**Cause.** The survey marks up to two hosts unreachable after 300 ms, even if placement needs them (`agent/survey.rs`). Their answer is slow because `gateway/host_status.rs` builds all remaining statuses for each page.

**Open.** No fix was tried. Proposed: wait for late hosts while too few qualify, and build only one page.

**Test.** `dense_hosts.creates_on_healthy_hosts`, an expected failure.
