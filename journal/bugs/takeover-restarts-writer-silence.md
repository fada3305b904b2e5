# A crash-looping controller kept a dead writer's role

**Found by** an independent model-run test of the whole system under recorded load.

**Symptom.** A TCP guest was killed, and its node then restarted every 2 s. Another guest's write waited for as long as that lasted.

**Cause.** A restarted member takes its volumes back at once, and each new controller starts the writer's silence of 3 s at zero.

**Fix.** The leases carry the silence in `ElapsedTimes`, as they carry [absences](takeover-restarts-absence.md). A successor still gives the writer's frontend `failure_timeout` to report,
or a live guest would be fenced right after a takeover.

**Tests.** `a_takeover_does_not_restart_the_silence_of_a_dead_writer`, and `writer_role.dead_writer_beside_restarting_controller`.

**Cost.** A field in each lease.
