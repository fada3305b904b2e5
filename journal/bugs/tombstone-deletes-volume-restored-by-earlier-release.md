# A tombstone deletes a volume that 011c162 declared exact, with its new writes

**Open.** Found by an independent model-run test of the restore of a whole cluster.

**Symptom.** A deleted volume was restored and declared exact under 011c162, and written after the upgrade. A host without a backup returned, the members crashed, and all three replicas were deleted.

**Cause.** That release's `declare-exact` does not [raise the epoch](old-tombstone-deletes-restored-volume.md), so the deletion can have the higher version.

**Not fixed.** Raising every epoch at the upgrade would also let a replica outlive a real deletion that it has missed. Wipe each host that has no backup before it starts.

**Test.** `undone_deletions.declaration_by_earlier_release`, an expected failure.
