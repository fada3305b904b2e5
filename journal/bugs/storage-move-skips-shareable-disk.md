# A move out of qvol skipped a shareable disk

**Found by** the model that fixed [moves to another volume](storage-migration-skips-other-volume.md), from reading. It reproduced on libvirt 11.3.

**Symptom.** `virsh migrate --copy-storage-all --xml`, with a file in the place of a `<shareable/>` qvol disk, succeeded, and the guest ran on the empty file.

**Cause.** libvirt copies no shareable disk unless `--migrate-disks` names it (`qemuMigrationAnyCopyDisk`). No release has printed that element, but the hook advised it, and ignored a destination without a qvol disk.

**Fix.** The hook [no longer advises it](repeated-storage-move-skips-disk.md). The new disk keeps the printed serial and block size. So the hook refuses a storage copy
if such a writable shareable disk has the serial of a volume with a client. The first version asked for a writer, and an independent model-run test showed that it missed a disk that the guest had only read.

**Cost.** That migration lists the volumes, and fails if no node answers. An unrelated shareable disk with such a serial and 4 KiB blocks is refused too.

**Still open.** A destination without the hook, or a disk without the printed serial or `<blockio>`. libvirt calls no hook on the source before the switchover, so qvol cannot refuse there.
Refusing to start a domain with the element was rejected. The hook `prepare` does not tell a start from a restore or a migration, whose XML cannot drop the element, so it would strand running guests. It also misses a hot-plugged disk.

**Tests.** `migrated_disks.shareable_disk_moves_to_file`, `unwritten_shareable_disk_moves_to_file` and `other_shareable_disk_is_skipped`. The first one's variant `without_hook` is an expected failure.
