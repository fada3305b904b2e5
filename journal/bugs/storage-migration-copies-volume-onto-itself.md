# `virsh migrate --copy-storage-all` paused the guest, and undid acknowledged writes

Found by an independent model-run test of the clients, on libvirt 9.0 and 11.3. libvirt mirrored each qvol disk onto itself through the declared destination.
That write fenced the running source, and put back data that the mirror had read earlier.

libvirt does not copy a `<shareable/>` disk, but that is [no safe default](storage-migration-skips-other-volume.md). The hook must refuse the others, and the `migrate` hook gets no flags. But libvirt calls the hook `started`
before the source sends anything, and its status file then has the job's flags. So the hook refuses there, and only if storage is copied.
Refusing every domain with a local disk would have blocked those on shared file systems, and missed those without one.

Cost: libvirt refuses a qcow2 overlay on a shareable disk. A guest without the element cannot copy storage, even with `--migrate-disks`, until it restarts with it.
libvirt records nowhere which disks that option names, so naming a shareable qvol disk there needed [another fix](migrate-disks-copies-volume-onto-itself.md), which has since [replaced the element](repeated-storage-move-skips-disk.md).

Test: the case `libvirt.storage_copy`.
