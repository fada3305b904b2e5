# A host that booted without its disk served no guest

**Found by** a model-run comparison of the docs: the runbook said that a node starts without its disk.

**Symptom.** After a failed mount the node exited four times a second, so its guests could not reach volumes on other hosts.

**Cause.** An empty data directory was always a reason to exit, and only an I/O error a reason to wait.

**Fix.** The node waits, and serves, while a disk that belongs there is not mounted: one in `/etc/fstab`, or that of `/var/lib/qvol`. It reads the mounts of pid 1, because a later
mount need not reach the service's namespace. It then exits as before, and its restart finds the disk.

**Test.** `hosts.boot_without_disk`, which failed before. `hosts.disk_mounted_late` still passes.

**Cost.** Such a node reports that it is ready after 30 s, and finds the mount within 2 s. With a new disk that is mounted and not yet formatted, it still exits.
