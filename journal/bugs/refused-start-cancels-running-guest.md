# The hook of a refused second start fenced the running guest

**Found by** an independent model-run test with libvirt 11.3.

**Symptom.** A migration's TCP source ended without `NBD_CMD_DISC`, so the guest stayed the successor of an idle disk. A second start from its `virsh dumpxml` was refused, and the guest's next write got EPERM.

**Cause.** libvirt calls the hook `release` after a failed start too, and that cancelled the migration to any destination with its export name.

**Fix.** The hook spares a destination that is still connected after 10 s.

**Cost.** Such a refusal takes 10 s longer. A killed destination whose close does not reach its node needs `volume migrate --cancel`.

**Limit.** If the running guest has also lost its connection, and has sent no request since, it is still fenced. Only a record of what this host's hook has declared could tell the two apart.

**Test.** `migration_faults.refused_start_has_guests_name`.
