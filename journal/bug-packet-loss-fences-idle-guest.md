# Packet loss fences an idle TCP guest (open)

**Found by** an independent model-run test of the writer role. In one run with 10% packet loss, a waiting rival displaced and fenced an idle TCP guest after its node's restart.
The attempt to reproduce that showed the same result without a restart.

**Symptom.** With 10% loss in each direction, the rival's write succeeds within its `writer_wait`, and the live guest's next write gets EPERM. Without a restart,
this showed in 14 of 15 runs, on 1 to 4 of 8 volumes. Without loss, no guest was displaced.

**Likely cause,** from reading `clients/silence.rs`. An idle connection's only traffic is one keepalive a second, the most that Linux allows. `SilenceMonitor` reports it as silent after
`writer_timeout` (3 s) and two unanswered probes. At this loss rate, 19% of the probes get no answer, so two in a row are common.

**Not reproduced.** With the restart, no guest was displaced in 12 runs of the original script, nor in 12 runs with 8 guests each. The node then probes with SYNs (`clients/resets.rs`).
That variant has no test.

**Fix.** None has been tried.

**Test.** `migration_faults.idle_tcp_guests_with_packet_loss.lossy` is an expected failure. The loss is random, so a run may not show the bug.
