# Packet loss moves a controller away and back

Found by the simulator's `paths` scenarios under other seeds: 15 of the variants 1 to 100 failed, all with 5% loss.

| Symptom | Cause | Fix |
|---|---|---|
| A frontend replaced a working controller 10 to 170 ms before its route to it changed | A request and its probe were both lost. Only the end of a relay's probe postponed the early failover, and that comes later | A helper's answer to the precheck postpones it too |
| A controller returned to a host whose paths all lost packets, and the guest's rate fell again | A probe passes such a relay by chance, and a host tries about a hundred. One pass ended the impairment | A new relay is used at once, but the peer stays impaired until the relay has passed the rechecks |

Those 15 variants and 25 new ones now pass.

**Cost.** If only the path between a frontend and its controller fails, the guest waits for the change of route instead of a failover. A host whose first trial
finds no route is reported as failing for 3 s longer, and gets no controller meanwhile.

**Tests.** `a_frontend_keeps_a_controller_that_answers_another_host` in the simulator, and `a_relay_that_passes_one_probe_does_not_end_an_impairment` in `paths/tests.rs`.
