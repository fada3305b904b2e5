# An admitted old machine disqualified its successor, and a refused one waited too long

**Found by** an independent model-run test of hosts' identities and upgrades.

**Symptoms.** A moved host's old machine ran while the new one rebooted. All moved replicas then stopped voting, and a volume with another host down lost its majority.
After [the second fix](refused-old-machine.md), an original that a volume needed was also refused for up to 27 s if its copy hung.

**Causes.** The old machine got a learner, and then published positions under the disk id that it shares with the new one. Peers refused it for as long as any connection to the other process was open, and it then waited 5 s more.

**Fixes.** A disk whose replicas a witness disqualifies before any has served starts an alias, as a copy does at its start.
The first hello from an older disk is refused only if the connected process has sent something in the last 3 s, and a refusal lasts 3 s. With the shorter refusal alone, a guest waited 24 s.

**Tests.** The cases of `old_machines` failed before, `power_cut` in one of three runs. `a_host_on_an_older_disk_replaces_a_silent_one_once` covers the hello.

**Cost.** An old machine that runs is admitted 2 s sooner after the new one stops. Its volumes that have a majority then rebuild their replica there, and again on the new machine.

**The alias was undone.** An independent model-run test lost a write through it: witnesses and the marker followed only the alias, so a second revert to the same snapshot
went unnoticed (`repeated_reverts.second_revert.machine`). `old_machines.new_machine_reboots` and `host_moved_as_disk_image` are expected failures again.
With the shorter refusal, a stop of 4 s of the new machine is enough for them.

**Closed** by [cohorts](../cohorts.md), which replaced these mechanisms.
