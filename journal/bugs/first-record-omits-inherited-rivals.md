# A new volume's first record omitted the former volumes of its name

**Found by** an independent model-run test of the operator's tools, in a check of [an earlier fix](store-forgets-former-owners-of-name.md).

**Symptom.** A recovered volume was deleted and its name reused. The store stopped right after the create, or 8 s after it with a dead reconciler.
The new volume's hosts stopped and the old ones returned. The plain name then read the volume that `recover` had replaced.

**Cause.** The create wrote its record without rivals. Only the reconciler's next pass added those of `rivals/NAME`.

**Fix.** The create reads `rivals/NAME` before it activates the replicas, and lists them in its record.

**Tests.** Both `inherited_rivals` cases fail without the fix.

**Cost.** One more read of the store for each create. If the store fails between the placement and the activation, the activation waits for it.

**An outage in the last step.** If the store fails between that read and the create's last commit, the volume serves without any record. The old volume then
opened, even through the node that had created the new one. A node now records a serving volume whose name is not listed as the successor of that name's former owners,
and answers searches with it. The create's intent also waits for its own unreachable hosts, and no longer yields the name to a former owner.
`node_that_has_used_an_unrecorded_volume_protects_its_name` in the catalog's `name_reuse` fails without the fix. It was not shown on real processes.
