"""A disk fault that no write of a client meets costs no replica."""

import time

from harness.dev_cluster import DevCluster
from harness.disks import XFS_DISK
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
