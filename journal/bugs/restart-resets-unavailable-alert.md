# A node's restart clears the alert of a volume that is still unavailable

**Found by** a model-run check of a suspected reset of `qvol_volume_unavailable_seconds`.

**Symptom.** Two of three voters are down, and QvolVolumeUnavailable fires. The third node restarts, and its series starts at 0, so the alert resolves for 10 s.
2 of 2 runs, on 2a41021 and 5bb7e64. Without the restart, the series stayed above 10 until the run ended after 230 s.

**Cause,** by reading. `get_controller_absence` counts from the expiry of a lease, which is only in memory.

**Fix.** The rule takes the maximum over 2 minutes. A stored start time would not have sufficed, because the node has no series at all while it is down.
`keep_firing_for` needs Prometheus 2.42, and an older one would refuse the whole file. The series itself still restarts at 0, and the alert resolves 2 minutes late.

**Test.** `alert_resets.last_voter_restarts_without_majority` asserted the series' value. It now gives the node's samples to promtool, and requires the alert at each second.
