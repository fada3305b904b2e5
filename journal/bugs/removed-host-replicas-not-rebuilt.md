# A removed host's replicas were not rebuilt

**Found by** an independent model-run test of the operator's tools.

**Symptoms.** Volumes stayed on two copies for `replace_delay`, and the advised move failed. Three removed hosts suspended all replacement for good. A read waited for a retained replica of a removed host.

**Cause.** The controller took a banned member for absent, and the gateway took its host for a peer that is down.

**Fix.** A member of a banned generation is lost: it is replaced at once, and never retained. A removed host is no peer.

**Cost.** None.

**Test.** `the_replica_of_a_removed_host_is_replaced_at_once` in `qvol-sim`.
