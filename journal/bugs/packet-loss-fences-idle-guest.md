# Packet loss fenced an idle TCP guest

**Found by** an independent model-run test of the writer role. In one run with 10% packet loss, a waiting rival displaced and fenced an idle TCP guest after its node's restart.
The attempt to reproduce that showed the same result without a restart.

**Symptom.** With 10% loss in each direction, the rival's write succeeds within its `writer_wait`, and the live guest's next write gets EPERM. Without a restart,
this showed in 14 of 15 runs, on 1 to 4 of 8 volumes. Without loss, no guest was displaced.

**Cause.** An idle connection's only traffic was one keepalive a second, the most that Linux allows. `SilenceMonitor` reported it as silent after
`writer_timeout` (3 s) and two unanswered probes. At this loss rate, 19% of the probes get no answer, so two in a row are common.
The 3 s also counted from the last answer, although the first probe follows a second later.

**Not reproduced.** With the restart, no guest was displaced in 12 runs of the original script, nor in 12 runs with 8 guests each. The node then probes with SYNs (`clients/resets.rs`).
That variant has no test.

**Fix.** After a missing answer the node sets `TCP_KEEPIDLE` again every 260 ms, which makes the kernel send a keepalive at once. More would gain little, because
the client's kernel answers one in 500 ms. `writer_timeout` now counts from the first probe. That gives about 12 probes for 2.

**Tried.** `TCP_THIN_LINEAR_TIMEOUTS`, for a reply that is lost repeatedly. The case `replies` still failed with it, under BBR. The added second covers the sixth transmission.

**Cost.** A dead TCP writer is displaced up to 1 s later. The node reads `TCP_INFO` of each TCP connection about once a second.

**Not covered.** A client with a closed window gets only a window probe every 2.5 s. With packet loss it was still fenced, until [fence-timing.md](fence-timing.md).

**Test.** `migration_faults.idle_tcp_guests_with_packet_loss.lossy` and both variants of `tcp_guest_with_periodic_packet_loss`, whose loss is not random,
failed before the fix. Each passed 13 of 13 runs with it.
