# After one failover, repeated pauses still cause repeated takeovers (open)

**Found by** an independent model-run test of the [fix for the takeover loop](bug-repeated-pauses-cause-takeover-loop.md), whose own tests all increase the pauses gradually.

**Symptom.** If pauses of 2 s start abruptly, or one lasts 4 s, a volume has 7 or 8 takeovers in 60 s (6 of 6 runs). The guest waited only for the pauses. A gradual control passed twice.

**Cause, by reading.** A deposed controller sends no leases, so the estimate of its delay expires. After the handover back to it, its first prompt lease replaces that estimate (`add_sample` in `flow/latency.rs`).

**Not tried,** for lack of time: no handover to a host that has paused for `failure_timeout` in the last minute.

**Test.** Both variants of `abrupt_pauses.pauses_after_a_takeover` are expected failures.
