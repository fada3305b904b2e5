"""A disk fault that no write of a client meets costs no replica."""

import time

from harness.dev_cluster import DevCluster
from harness.disks import VOLATILE_DISK, XFS_DISK
from harness.processes import run_command
from harness.verdicts import check_promise, register_case


@register_case()
def write_outage_of_two_disks():
    """No client is connected. Writes fail for 45 s, and the stored data stays intact."""
    cluster = DevCluster(disk={**XFS_DISK, "file_system": "ext4"})
    cluster.create_volume(size="16MiB")
    cluster.write_block("node1")
    time.sleep(30)
    paths = cluster.list_files("node1", "node2")
    run_command("chattr", "+i", *paths)
    time.sleep(45)
    run_command("chattr", "-i", *paths)
    time.sleep(10)
    label = cluster.try_read_label("node3", timeout=30)
    check_promise(label == "data", f"10 s after the outage, a read gave {label!r}")


@register_case(timeout=480)
def long_write_outage_of_two_devices():
    """A write would abort the file systems' journals, and the outage would last until a remount."""
    cluster = DevCluster(disk=VOLATILE_DISK, disk_nodes=["node1", "node2"])
    cluster.create_volume(size="16MiB")
    cluster.write_block("node1")
    time.sleep(60)
    for disk in cluster.disks.values():
        run_command("sync", "--file-system", disk.mount_point)
        disk.send_command("write_error 1")
    time.sleep(270)
    for disk in cluster.disks.values():
        disk.send_command("write_error 0")
    result = cluster.try_write_block("node3", timeout=30, index=1)
    cluster.try_cli("status")
    check_promise(result == "done", f"after the outage, a write gave {result!r}")
