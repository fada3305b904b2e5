# Repeated pauses of 2 s caused a takeover loop

Found by an independent model-run test of the links.

A host with 8 guests pauses for 2 s, again and again. Its volumes fail over, return to it, and fail over again. No read was wrong, and no inspected wait exceeded 2.2 s.

| Peers | Takeovers in 60 s on c81fa59 | On 57e7f63 |
|---|---|---|
| 16 or 17 | 38, 35, 38, 24, 29, 46, 48 | 0, 40, 2, 0, 0, 0, 72 |
| 14, so never overloaded | 0, 0, 64, 72, 72, 9 | 16, 72 |

So the loop is older than the [overloaded mode](fleet-collapses-when-short-of-cpu.md), which probably makes it more frequent.

**Causes.**

1. An idle lease gave a member no sample of its controller's delay, so the failure timeout stayed at its minimum.
2. A first long delay replaced an expired estimate, and gave a timeout of 3 s. Later ones were averaged with the prompt leases between them, and gave less.

**Fix.** An idle lease's delay is the gap between two arrivals, less the gap between their `sent_at`, whose clock leaves out pauses. It counts from 250 ms on, or
while the timeout is raised by that much. Any delay of `failure_timeout` or more replaces the estimate.

**Tried and dropped.** Idle leases in every second round for 10 s after a pause. With the second fix it passed the regression case once, but not the idle scenario. With
both fixes, the scenarios pass without it.

**Tests.** `overload.repeated_pauses_of_controller`, and the two `repeated_pauses` scenarios of `overloaded_hosts.rs`. Each scenario fails without one of the fixes.

**Left.** The loop remained [after a first failover](pauses-after-failover-repeat-takeovers.md).

**Cost.** A host that dies soon after a pause is replaced up to 2 s later.
