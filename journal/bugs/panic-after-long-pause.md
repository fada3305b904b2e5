# A process panics when it resumes from a pause of over 60 s

Found by an independent model-run test of liveness. A node or `qvol attach` that was paused during a network outage exited with `invalid key`.

All its connections had expired. Closing the first failed with a timeout, which closed its silent siblings, and the loop then indexed one of them.
The loop now skips a connection that is gone. The transport's other loops over indexes close with errors that take no sibling along, or already skip. No cost.

Tests: `resuming_with_expired_connections_that_have_timed_out_closes_them_all`, and the case `paths.long_pause_during_outage`.
