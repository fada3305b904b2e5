# `virsh migrate --migrate-disks` copied a named qvol disk onto itself

**Found by** the model that fixed [the other storage copies](storage-migration-copies-volume-onto-itself.md).

**Symptom.** The migration failed, and the guest stayed paused with an I/O error. The same copy has also put back data from before an acknowledged write.

**Cause.** libvirt copies a named disk even if it is `<shareable/>`, and does not tell the hook which disks are named. The copy's first write looks like the destination guest's, and fences the source.

**Fix.** The destination exports each copied disk under its alias, and the source asks for its own alias of that disk. The hook gives each writable qvol disk a new random alias, so the source finds no export, and the migration fails before any write.
The hook keeps a user's alias, which tools may rely on, and that of a SCSI disk without a serial, which the guest sees. It refuses every storage copy of such a domain.

**A regression,** found by an independent model-run test, once the alias was the only guard. After `qvol volume migrate`, an `--xml` with the printed name kept the source's alias, and the copy fenced the source.
The hook now renews the alias of a disk that is already declared too.

**Rejected.** Holding the destination's writes until the source stops: the copy would hang, and post-copy would wait. Listing the destination's exports in the hook: it cannot tell their port from the migration's, and TLS hides them.

**Cost.** After a migration, a qvol disk's device id is `ua-qvol-…`, not `virtio-disk0`.

**Test.** `migrated_disks.option_names_qvol_disk`, on libvirt 9.0 and 11.3, and `copy_after_manual_declaration`.
