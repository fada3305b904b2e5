# The hook of a refused second start fenced the running guest

**Found by** an independent model-run test with libvirt 11.3.

**Symptom.** A migration's TCP source ended without `NBD_CMD_DISC`, so the guest stayed the successor of an idle disk. A second start from its `virsh dumpxml` was refused, and the guest's next write got EPERM.

**Cause.** libvirt calls the hook `release` after a failed start too, and that cancelled the migration to any destination with its export name.

**Fix.** The hook spares a destination that is still connected after 10 s. It cancels only after 3 s without a connection in one epoch.
The first fix trusted a single sample, and a second independent test fenced the guest by stopping the controller's node: the next controller answers before the frontends have reopened their sessions.

**Cost.** Such a refusal takes 10 s longer, and the cancellation after a killed destination 3 s. A killed destination whose close does not reach its node needs `volume migrate --cancel`.

**Limit.** If the running guest has also lost its connection, and has sent no request since, or its node needs over 3 s to reach a new controller, it is still fenced. Only a record of what this host's hook has declared could tell the two apart.

**Tests.** `migration_faults.refused_start_has_guests_name`, `hook_fences.controller_stops_during_release`.
