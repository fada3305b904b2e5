# After one failover, repeated pauses still caused repeated takeovers

**Found by** an independent model-run test of the [fix for the takeover loop](repeated-pauses-cause-takeover-loop.md), whose own tests all increase the pauses gradually.

**Symptom.** If pauses of 2 s start abruptly, or one lasts 4 s, a volume has 7 or 8 takeovers in 60 s (6 of 6 runs). The guest waited only for the pauses. A gradual control passed twice.

**Cause, by reading.** A deposed controller sends no leases, so the estimate of its delay expires. After the handover back to it, its first prompt lease replaces that estimate (`add_sample` in `flow/latency.rs`).

**Fix.** The successor already measures how late each member's reports come. After a failover, it invites no member whose mean delay exceeds another's by an eighth of `failure_timeout`.
The comparison keeps a successor's own pauses, which delay all reports, from holding the controller on it.

**Still open.** A preferred node that has no replica sends no reports, and a pause of over 3 s gives no sample. Only the doubling wait limits those takeovers, and those of pauses 5.5 s apart.
An independent model-run test counted 7 in 60 s for each pattern: the expected failures of `pause_patterns.takeovers_during_pauses`. No fix was tried.

**Tests.** Both variants of `abrupt_pauses.pauses_after_a_takeover`, and the scenario `controller_returns_to_a_pausing_host_once_its_pauses_end`.

**Cost.** Writes take a second hop until about 4 s after the last pause.
