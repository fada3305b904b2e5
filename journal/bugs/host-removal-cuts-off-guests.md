# `host remove` cut off running guests, and missed an invited host

**Found by** independent model-run tests of the catalog and of the operator's tools.

**Symptoms.** A guest behind the host's `qvol attach` hung for good after the removal. A second removal of a name that had been invited again reported a revocation, and the machine then joined.

**Cause.** Only the node's own clients counted, and none if it missed the survey. A removed name without a record counted as a repeat.

**Fix.** The clients come from the volumes: their sessions, and the guests that have the writer role. A frontend's id is a hash of its certificate's name and its instance, so
the check finds the host's frontends without a new field, also those of an earlier build. Each removal of a name without a record bans the generation that invitations carry.

A later independent test found three more guests that only their records show: an idle one whose node had restarted, one that had only read, and one behind a silent
`qvol attach` that the restarted hosts had forgotten. These records now count, and a guest's frontend that no host knows may be any host's.

A guest that has only read counts too while another has the role. A `handover` would fence both, so `unfence` now ends its record.

**Cost.** A guest behind a forgotten `qvol attach` blocks every host's removal until its `handover`. The guests of a dead host need their `handover` before its removal. A repeated removal needs the store, and voids the name's invitations.

**Tests.** `removals.host_with_running_guest`, `removals.host_with_guest_that_only_its_record_shows`, `removals.host_with_reader_beside_other_guest` and `removals.invited_host_is_removed_again`.
