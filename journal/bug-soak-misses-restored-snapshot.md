# A node missed the in-place restore of a snapshot

**Found by** the audit's soak on 54b3182 (`--soak --seconds 1800 --rate 80`, seed 1), while the test suite ran on the same machine. A soak on the build before it passed.

**Symptom.** In one `restore_snapshot`, a node was killed and its data directory was restored from a snapshot that was about 2.5 s old. It started, took over a volume with the
stale member, and answered reads and writes while the complete member was paused. Its replica had become a voter about 4 s before the snapshot.
The audit reported 195 violations. The 20 that it printed are requests that succeeded without a majority.

**Cause.** Not traced. A marker whose save the load delayed would explain it.

**Open.** No fix was tried, and it was not reproduced.

**Test.** None, besides that scenario of the audit.
