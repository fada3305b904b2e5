"""Under the packaged unit, a node that ends while its disk hangs is replaced within 10 s."""

import time

from harness import systemd_host
from harness.disks import XFS_DISK, LoopDisk
from harness.guest import Guest
from harness.processes import run_command
from harness.routed_cluster import RoutedCluster
from harness.verdicts import check_promise, log_message, register_case, wait_until


class LoopDiskHost(systemd_host.SystemdHost):
    """/var/lib/qvol is on `disk`, which the case can freeze."""

    def create_root(self):
        super().create_root()
        self.disk = LoopDisk(**XFS_DISK)
        run_command("mount", "--bind", self.disk.mount_point, self.root / "disk")
        # A plain bind mount of the root directory would omit the submount.
        systemd_host.BOOT_SCRIPT = systemd_host.BOOT_SCRIPT.replace(
            'mount --bind "$1" "$1"', 'mount --rbind "$1" "$1"'
        )


def start_host_with_hung_disk():
    cluster = RoutedCluster()
    host = LoopDiskHost(cluster)
    host.join_cluster()
    cluster.create_volume(nodes=["spare", "node1", "node2"])
    guest = Guest(host.socket_path)
    time.sleep(3)
    host.disk.freeze_file_system()
    time.sleep(6)
    return host, guest


@register_case()
def stop_waits_for_slow_disk():
    """The disk answers 2 s after SIGTERM, which is later than the unit's `TimeoutStopSec`."""
    host, _ = start_host_with_hung_disk()
    host.run_shell("systemctl stop --no-block qvol.socket qvol")
    time.sleep(2)
    host.disk.thaw_file_system()
    wait_until(lambda: host.run_shell("systemctl show -P MainPID qvol") == "0", 10)
    result = host.run_shell("systemctl show -P Result qvol")
    check_promise(result == "success", f"the stop ended with {result=}")


@register_case("KILL", "STOP", "ABRT", "restart")
def node_ends_with_hung_disk(variant):
    """Only the main process gets the signal. `STOP` triggers the watchdog."""
    host, guest = start_host_with_hung_disk()
    pid, fault_time = host.run_shell("systemctl show -P MainPID qvol"), time.monotonic()
    if variant == "restart":
        host.run_shell("systemctl restart --no-block qvol")
    else:
        host.run_shell(f"kill -{variant} {pid}")
    time.sleep(3)
    wait_until(lambda: guest.get_current_wait() < 1, 45)
    log_message(host.run_shell("journalctl -u qvol --no-pager", check=False))
    guest.check_service(fault_time, 10)
