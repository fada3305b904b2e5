# A storage migration to another volume left the guest on an empty disk

**Found by** an independent model-run test of the clients, on libvirt 11.3.

**Symptom.** `virsh migrate --copy-storage-all --xml`, with another volume in that XML, succeeded. The guest then read zeroes.

**Cause.** [An earlier fix](storage-migration-copies-volume-onto-itself.md) made the printed disk `<shareable/>`, and libvirt skips such a disk even if the destination differs.
The hook also renewed the alias of every disk, which failed the copy of one that was not shareable.

**Fix.** The printed disk is no longer shareable, as in 0.3.0, so the default either copies or is refused. The hook renews only the aliases of declared disks, which are the source's own.
It refuses a storage copy to an undeclared shareable disk.

**Cost.** To copy a domain's local disks, its owner must add `<shareable/>` to the qvol disks. If such a disk is then moved out of qvol, libvirt skips it, and the destination's hook sees no qvol disk. [A later fix](storage-move-skips-shareable-disk.md) ended that rule.

**Test.** `migrated_disks.destination_has_another_volume`.
