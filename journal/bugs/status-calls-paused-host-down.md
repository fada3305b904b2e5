# Status called a briefly paused host down, and advised irreversible commands

**Found by** an independent model-run test on 496 machines. The advice was reproduced on one.

**Symptom.** After a pause of 1 s, status said that a guest "has no I/O, because its node is down", and offered `volume handover`. It offered `volume recover` and `delete --without-majority`
for a volume that had been unavailable for 0 s. In the fleet, it reported 16 running hosts and 290 guests in this way.

**Cause.** A missed survey counted as proof. And the survey ended 200 ms after nine hosts in ten had answered.

**Fix.** A host is alive, down or unknown (`liveness.rs`). It is down only if no controller has heard it for 10 s or, without one, if an election that needs it has failed for that long.
One witness that hears it overrules the others. The advice needs a host that is down, lost replicas, or an outage of 10 s in which no missing host is heard.
`recover` also waits for a missing host that is heard. The cut-off of 200 ms is deleted.

`state: unreachable` still means "did not answer". A new value there would fail in the command line of 0.3.0, and scripts would take it for "up".

**Cost.** A real failure gets that advice 10 s later. A host that shares no volume with a running one is never down, so a guest there is reported without the advice.

**Tests.** `misleading_reports.guest_host_pauses` and `two_members_pause`, and `liveness.rs` in `qvol-admin`.
