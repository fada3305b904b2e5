# An offline migration fenced a live one's destination

**Found by** an independent model-run test with libvirt 11.3.

**Symptom.** A third host's inactive definition moved with `virsh migrate --offline` during the guest's live migration. The guest paused for good on the destination.

**Cause.** Both commands call the hook with the same export name, and a declaration fences the previous destination.

**Fix.** The hook refuses while another destination is connected. libvirt ends the earlier destination before a retry.

**Cost.** After a destination's host has died, a retry needs `volume migrate --cancel` until that connection times out.

**Limit.** The check and the declaration are two requests. A destination that connects between them is still fenced.

**Test.** `hook_replaces_no_connected_destination` in `crates/qvol/tests/handover.rs`.
