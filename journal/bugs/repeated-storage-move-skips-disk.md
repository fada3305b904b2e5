# A repeated storage move ran the guest on a partial copy

**Found by** an independent model-run test with libvirt 11.3.

**Symptom.** The destination's QEMU died during `virsh migrate --copy-storage-all --xml`. The hook refused the repeated command, and advised `<shareable/>`. libvirt then skipped the disk.

**Cause.** The dead destination stayed the target's writer, under the printed export name. The hook took the target for the source's own volume.

**Fix.** The hook refuses a storage copy if a declared disk's writer is not connected, and names `volume handover` for a move's target. It advises `<shareable/>` only for a disk that keeps its volume.

**Cost.** A source that has not reconnected since its node restarted is refused until its next I/O.

**Limit.** A writer whose host has died counts as connected until its connection or session times out. Only the message guards that interval.

**Test.** `migrated_disks.move_after_killed_destination`.
