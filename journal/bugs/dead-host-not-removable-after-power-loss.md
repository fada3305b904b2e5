# A host that stayed dead after a power loss could not be removed

**Found by** an independent model-run test of restarts.

**Symptom.** `host remove` and `ok-to-stop` of that host called its idle volumes unavailable, although their majorities answered.

**Cause.** After a reboot, voters wait for a silent one until a caller asks for the volume. These checks only read the hosts' reports.

**Fix.** They first ask for up to 512 volumes whose only silent members are on the named hosts.

**Cost.** Such a check takes up to 6 s longer, and ends those volumes' wait, as any command on them does.

**Test.** `removals.dead_host_after_power_loss`.
