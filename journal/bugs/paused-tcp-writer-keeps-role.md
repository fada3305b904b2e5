# A TCP writer that hung and then lost power kept the role for over 80 s

**Found by** an independent model-run test of the clients. The fix for paused clients caused it, so 63c5d30 does not have it.

**Symptom.** The successor got EPERM four times.

**Cause.** With a closed window the kernel sends no keepalive, only window probes, whose backoff grew to two minutes once the user timeout was off. Silence needs two unanswered probes.

**Fix.** TCP_RTO_MAX_MS limits the backoff to 2.5 s. With 1 s, the kernel's limit of 15 probes closed a connection after an outage of 15 s (`tcp_client_outlasts_short_outage`). On every kernel, 30 s without an answer count as silence.

**Test.** `client_limits.tcp_writer_dies_while_paused`. It needs Linux 6.15, and the rule for older kernels was not run.

**Cost.** Before Linux 6.15, a dead writer with a closed window keeps the role for up to 30 s, and a paused one can be displaced after 30 s, both as in 63c5d30.
