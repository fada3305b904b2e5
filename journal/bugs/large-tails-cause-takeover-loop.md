# Large tails caused a takeover loop when a majority returned

**Found by** an independent model-run test of the replication core.

**Symptom.** 60 volumes with 4 MiB uncommitted each took up to 21 s to serve over 1 Gbit/s, with hundreds of takeovers, and up to 17 times the payload sent.

**Cause.** Each repeated prepare queued another whole promise. And a takeover had a fixed grace period of `failure_timeout`, so once its transfer took longer, a rival started it again.

**Fix.**

- A repeated prepare gets a short `PromiseSent` in place of a promise of over 64 KiB. It follows that promise on the same link, so a candidate that still lacks the promise knows that it is lost, and asks again.
- That exchange renews the grace period, for at most four failure timeouts, so a candidate that large messages never reach still gives way.
- A controller that is committing recovered entries says so in its leases, which renews it too. The rule is that of progress: one commit in each timeout.

**Rejected.** Suppressing repeats for a time that is computed from an assumed link rate: a promise that a full queue had dropped would wait for all of it.

**Test.** `large_tails_cause_no_takeover_loop_when_a_majority_returns`, in the simulator.

**Cost.** A wire change. A candidate behind a path that drops large messages can hold up a failover for 4 s more, if the tail is large.
