"""A raw device that drops off the bus is reported, although udev deletes its links."""

import time

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.disks import LoopDisk
from harness.processes import create_directory, get_program, run_command
from harness.verdicts import check_promise, register_case, wait_until


@register_case()
def removal_of_idle_device():
    disk = LoopDisk(160 * MIB, None, is_volatile=True)
    run_command(get_program(), "format", "--device", disk.device)
    link_path = create_directory() / "nvme-EXAMPLE"
    link_path.symlink_to(disk.device)
    cluster = DevCluster(3, {"node1.data_directory": str(link_path)})
    cluster.create_volume()
    cluster.write_block("node1")
    # Outlasts the write-back, whose failure would be reported.
    time.sleep(6)
    disk.send_command("cut")
    link_path.unlink()
    is_reported = wait_until(
        lambda: "disk_unavailable" in cluster.list_problem_kinds(), 35, 1
    )
    check_promise(is_reported, "35 s after the failure, status reports no disk")
