# A CA rotation waits for ever for a host that died and was then drained

Found by an independent model-run test of upgrades. Only the host itself sets its draining flag. The rotation now also takes a recorded drain, if the host has no replica.
With the store down it cannot see that drain, and still waits.

Test: the case `maintenance.rotation_after_drain_of_dead_host`.
