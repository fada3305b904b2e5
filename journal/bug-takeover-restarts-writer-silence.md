# A crash-looping controller kept a dead writer's role (open)

**Found by** an independent model-run test of the whole system under recorded load.

**Symptom.** A TCP guest was killed, and its node then restarted every 2 s. Another guest's write waited for as long as that lasted.

**Cause.** A restarted member takes its volumes back at once, and each new controller starts the writer's silence of 3 s at zero.

**Left to try.** Pass the silence on in `ElapsedTimes`, as [absences](bug-takeover-restarts-absence.md) are. A successor must still give the writer's frontend time for one report,
or a live guest would be fenced right after a takeover. Nothing was built yet, because the rules for an absent writer were being rewritten.
