# A destination that is connected during the upgrade from wire version 3 gets EPERM (open)

**Found by** an independent model-run test of the clients.

**Symptom.** Under a0c45fb, a host's crash and reboot leave a fence. A destination with that ID starts, all nodes are upgraded, and the migration completes while its source stays connected.
The destination gets EPERM: 3 of 3 runs, on a Unix socket and over TCP. It wrote in 2 of 2 runs with a restart instead of the upgrade, in one in which it started after the upgrade,
and in one from 63c5d30.

**Cause.** A fence from before wire version 4 lacks `is_unseen`, so the destination inherits a conditional fence. The old config does not tell when the host rebooted.

**No fix was tried.** CHANGELOG.md says to finish migrations first.

**Test.** `fence_upgrades.destination_is_connected_during_upgrade`, an expected failure. It needs the path of a build of a0c45fb in `QVOL_WIRE_3`. CI has none, and skips it.
