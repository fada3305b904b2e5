# systemd never starts a node whose mount was late, and stops one whose mount stops

Found by an independent model-run test of liveness. `RequiresMountsFor=` is a `Requires=`: a failed mount cancels the start, to which `Restart=` does not apply.

The unit now has only `After=var-lib-qvol.mount`. The node refuses an empty directory, and is restarted until the disk is there. The suggested `Wants=` was tried, and made the
operator's own `systemctl start` of the mount fail, probably because four attempts a second reach the mount's start limit. The cost: starting the node no longer mounts a `noauto` disk.
A node now [serves guests while it waits](failed-mount-stops-guests.md).

Tests: the cases `hosts.disk_mounted_late` and `hosts.disk_removed`.
