# `virsh migrate --migrate-disks` copies a named qvol disk onto itself

**Found by** the model that fixed [the other storage copies](storage-migration-copies-volume-onto-itself.md).

**Symptom.** The migration fails, and the guest stays paused with an I/O error. The same copy has also put back data from before an acknowledged write.

**Cause.** libvirt copies a named disk even if it is `<shareable/>`, and does not tell the hook which disks are named. The copy's first write looks like the destination guest's, and fences the source.

**Open.** No fix was tried. Proposed: admit no write of a declared destination until the hook reports that the source has stopped. That needs a hook call at the switchover, which was not looked for.

**Test.** `migrated_disks.option_names_qvol_disk`, an expected failure. It checks the pause.
