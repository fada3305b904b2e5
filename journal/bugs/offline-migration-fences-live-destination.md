# An offline migration fenced a live one's destination

**Found by** an independent model-run test with libvirt 11.3.

**Symptom.** A third host's inactive definition moved with `virsh migrate --offline` during the guest's live migration. The guest paused for good on the destination.

**Cause.** Both commands call the hook with the same export name, and a declaration fences the previous destination.

**Fix.** The hook refuses while another destination is recorded. libvirt ends the earlier destination before a retry.

**Cost.** After a destination's host has died, a retry needs `volume migrate --cancel`.

**A second bug.** The check and the declaration were independent requests, so a destination that connected between them was still fenced. A proxy that connects it before each of the hook's packets in turn showed that.
A command is already a compare-and-swap on the config's version, which a destination's handshake changes. So each attempt now checks after it has read its version, and the wire is unchanged.

**A third bug,** found by an independent model-run test of the clients. The first fix asked whether the destination was connected. An incoming QEMU does not reconnect to a restarted node until the switchover,
so it was fenced, and the guest's memory was lost. Now only the end of its record counts, and a silent controller proves none.

**Tests.** `hook_replaces_no_connected_destination` in `crates/qvol/tests/handover.rs`, and `migration_faults.destination_connects_during_hook` and `hook_runs_beside_disconnected_destination`.
