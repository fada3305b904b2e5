# A frontend finds no route through a relay that is short of CPU

Seen once in `paths.many_frontends_behind_one_relay` on a busy machine. A model reproduced the symptom with one `qvol attach`, whose only relay ran for 1 ms in every 200: it had no route after 35 s.

**Cause.** A probe fails after 150 ms without input, so none got as far as the peer's hello. Only a probe's progress made a route the fallback for a dead one.

**Fix.** A helper that has reported the peer's answer to a precheck is the last fallback, if the peer itself has not replied. In that experiment the frontend then had its first route after 3 and 8 s,
and its first read through so slow a relay after 13 and 21 s. The experiment is too sensitive to the machine's load to be a case.

**Cost.** None measured. The peer stays impaired on that route.

**Test.** `a_relay_that_is_too_slow_for_a_probe_replaces_a_cut_path` in `paths/tests.rs`.
