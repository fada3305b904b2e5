# The advised handover revoked a migrated guest

**Found by** an independent model-run test of the clients.

**Symptom.** A migration's TCP source was killed after the switchover, and the guest had not written since. `rotate-ca activate` advised a handover for the dead source. The running guest then got EPERM.

**Cause.** The dead source stays the writer until its successor writes, and the advice ignored that successor. So did those of `guest_node_down` and `host remove`.

**Fix.** Beside a recorded successor, they advise a write on the destination, and say that a handover would revoke it. `host remove` advises `volume migrate --cancel` for a destination on the removed host.

**Cost.** None.

**Tests.** `rotation_restarts.source_is_killed_after_migration`, `hook_fences.host_of_killed_qemu_is_removed`.
