# A replaced host returns as diverged, with no rollback (open)

**Found by** an independent model-run test of the operator's tools. A voter is replaced while down, the controller moves 20 times, and two more absent voters
are replaced. The first host then returns with a critical `replica_diverged`, and its drain never ends.

**Cause.** The config keeps the epoch history for only two such voters. Nothing can then rule out that the replica holds a write that a rollback took, so it is
kept. 63c5d30 dropped it, which could drop an only copy.

**Done.** Status and the drain stated the rollback as a fact, and now say "may". The runbook has an exit that keeps the live volume.

**Narrowed.** The config now keeps eight archives. More only move the limit, and each enlarges the config. No bounded config can answer for every absent host.

**Test.** `drains.replaced_host_returns_after_more_replacements` passes with two more replacements, and is expected to fail with eight.
