# Light writes waited behind a backlog for all of a long `failure_timeout`

**Found by** an independent model-run rerun of the [earlier bug's](committed-backlog-delays-needed-member.md) script, with `failure_timeout = "30s"`.

**Symptom.** One member had a slow disk, and another was paused. Guests that wrote 4 KiB at depth 1 waited 30 s.

**Cause.** A member keeps its committed backlog while the others form a quorum. The paused member counted for that quorum until `failure_timeout`.

**Fix.** It counts for at most 3 s of silence. That is the most that the default timeout grows to, so nothing changes with default settings.

**Rejected** by reasoning: 0.5 s of silence. A starved CPU would then cause resyncs with default settings.

**Tests.** `stalls.slow_disk_in_only_majority.long_timeout` waits 30 s without the fix. The scenario `a_light_write_behind_a_backlog_does_not_wait_for_a_long_failure_timeout`
waits 6.6 s without it, and 3.6 s with it.

**Cost.** With a long timeout, a pause of 3 s can now cause a resync of the slow member.
