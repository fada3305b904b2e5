# `host remove` cut off running guests, and missed an invited host

**Found by** independent model-run tests of the catalog and of the operator's tools.

**Symptoms.** A guest behind the host's `qvol attach` hung for good after the removal. A second removal of a name that had been invited again reported a revocation, and the machine then joined.

**Cause.** Only the node's own clients counted, and none if it missed the survey. A removed name without a record counted as a repeat.

**Fix.** The clients come from the volumes: their sessions, and the guests that have the writer role. A frontend's id is a hash of its certificate's name and its instance, so
the check finds the host's frontends without a new field, also those of an earlier build. Each removal of a name without a record bans the generation that invitations carry.

**Cost.** The guests of a dead host need their `handover` before its removal. A repeated removal needs the store, and voids the name's invitations.

**Tests.** `removals.host_with_running_guest` and `removals.invited_host_is_removed_again`.
