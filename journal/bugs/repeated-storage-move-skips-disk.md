# A repeated storage move ran the guest on a partial copy

**Found by** an independent model-run test with libvirt 11.3.

**Symptom.** The destination's QEMU died during `virsh migrate --copy-storage-all --xml`. The hook refused the repeated command, and advised `<shareable/>`. libvirt then skipped the disk.

**Cause.** The dead destination stayed the target's writer, under the printed export name. The hook took the target for the source's own volume, on which it required `<shareable/>`.

**First fix, incomplete.** The hook refuses a storage copy if a declared disk's writer is not connected, and names `volume handover`. But a writer whose host has died counts as connected until a timeout, and the skip reproduced beside such a writer.

**Fix.** No answer about the writer decides whether a disk may be skipped. The hook refuses every storage copy with a writable shareable qvol disk.
The element was redundant: the [new alias](migrate-disks-copies-volume-onto-itself.md) already fails each copy of a declared disk, and `--migrate-disks` selects the others.

**Cost.** Without `--migrate-disks`, such a migration fails with QEMU's "export not available", since the hook cannot see that option.
A source that has not reconnected since its node restarted is refused until its next I/O.

**Tests.** `migrated_disks.move_after_killed_destination` and `move_beside_silent_destination`.
