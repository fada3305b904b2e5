# A running controller ignored `declare-exact`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `qvol host declare-exact` said that the replica votes again. 30 s later it was still lost, and the volume degraded.

**Cause.** A member that reports its loss stays lost for the epoch, and got no further leases. The controller noticed an intact answer only when a read lacked its quorum.

**Fix.** A lost member gets leases too. Once it has answered them as an intact replica for `failure_timeout`, the controller hands over to itself in a new epoch. That replaces
the special case for reads. The flag is not cleared within the epoch, because a delayed reply from before the loss could then count.

**Tests.** The scenario `a_running_controller_readmits_a_copy_that_was_declared_exact`, and the case `repairs.declare_exact_under_running_controller`. Both fail without the fix.

**Cost.** One handover for each volume, and four leases a second to a lost member. A replacement that has begun still runs to its end. No format or message changed.
