# A node's restart clears the alert of a volume that is still unavailable (open)

**Found by** a model-run check of a suspected reset of `qvol_volume_unavailable_seconds`.

**Symptom.** Two of three voters are down, and QvolVolumeUnavailable fires. The third node restarts, and its series starts at 0, so the alert resolves for 10 s.
2 of 2 runs, on 2a41021 and 5bb7e64. Without the restart, the series stayed above 10 until the run ended after 230 s.

**Cause,** by reading. `get_controller_absence` counts from the expiry of a lease, which is only in memory.

**Suggested fix.** `keep_firing_for` in the rule would hide it. A correct value needs a stored start time. No fix was tried.

**Test.** `alert_resets.last_voter_restarts_without_majority`, an expected failure.
