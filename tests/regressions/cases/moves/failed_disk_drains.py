"""A start on a failed disk does not cancel the host's drain."""

import time

from harness.dev_cluster import DevCluster
from harness.disks import XFS_DISK, LoopDisk
from harness.processes import run_command
from harness.verdicts import check_promise, register_case


@register_case()
def start_on_failed_disk():
    """node4 is drained. Its node starts once while its disk fails, and then normally."""
    disk = LoopDisk(**XFS_DISK)
    settings = {"node4.data_directory": str(disk.mount_point / "data")}
    settings["node4.state_directory"] = str(disk.mount_point / "state")
    cluster = DevCluster(4, settings)
    cluster.create_volume(nodes=("node1", "node2", "node4"))
    cluster.run_cli("host drain node4")
    time.sleep(3)
    run_command("xfs_io", "-x", "-c", "shutdown -f", disk.mount_point)
    cluster.kill_nodes("node4")
    cluster.start_nodes("node4", wait=False)
    time.sleep(6)
    assert cluster.is_node_running("node4")
    cluster.run_cli("host list")
    cluster.stop_nodes("node4")
    time.sleep(1)
    run_command("umount", disk.mount_point)
    run_command("mount", disk.device, disk.mount_point)
    cluster.start_nodes("node4")
    time.sleep(8)
    is_draining = cluster.get_host("node4")["is_draining"]
    hosts = set()
    for index in range(4):
        cluster.try_cli(f"volume create new{index} --size 8MiB")
        hosts.update(cluster.list_replica_hosts(f"new{index}"))
    check_promise(is_draining, f"node4 has {is_draining=}; new volumes have {hosts=}")
