"""The idle probe takes no working host out of use."""

import time

from harness.dev_cluster import DevCluster
from harness.disks import VOLATILE_DISK, LoopDisk
from harness.verdicts import check_promise, log_message, register_case


@register_case()
def unreadable_marker():
    """One sector of the state disk is unreadable until it is written."""
    disk = LoopDisk(**VOLATILE_DISK)
    cluster = DevCluster(3, {"node3.state_directory": str(disk.mount_point)})
    cluster.create_volume()
    cluster.write_block("node1")
    time.sleep(20)
    paths = [it for it in disk.mount_point.rglob("*") if it.is_file()]
    log_message([(it.name, it.stat().st_size) for it in paths])
    disk.add_bad_sectors(next(it for it in paths if "marker" in it.name), 0, 512)
    time.sleep(13)
    cluster.try_cli("status")
    result = cluster.try_cli("volume create second --size 1GiB")
    log_message("write:", cluster.try_write_block("node3"))
    time.sleep(3)
    cluster.try_cli("status")
    check_promise(result.returncode == 0, f"volume create says {result.text!r}")
