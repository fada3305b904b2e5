# A diverged voter caused a takeover every 1.25 s

**Found by** an independent model-run test of the core: 36 takeovers in 45 s, until the voter was replaced. Guests waited at most 30 ms. 63c5d30 does not have it.

**Cause.** A controller sends leases to lost members, to notice one that is intact again. A replica whose commits the config contradicts answered `Lost` only to
`Configure`. To a lease it answered `NeedsConfig`, which counted as intact and asked for a new epoch.

**Fix.** The replica remembers the contradicting epoch, and answers `Lost` to all its requests. Another epoch is judged anew, since its history may hold the commits. It costs nothing.

**Test.** `rollbacks.takeovers_beside_diverged_replica`.
