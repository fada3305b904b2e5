"""A resync's comparison of legacy zeroes, beside a slow voter."""

import os
import time

from harness.blocks import BLOCK_SIZE, MIB
from harness.dev_cluster import DevCluster
from harness.disks import VOLATILE_DISK
from harness.verdicts import check_promise, register_case, wait_until


@register_case()
def move_from_slow_disk():
    """Each request to node3's disk takes 50 ms. The copy takes 4 s at `resync_min_rate`."""
    cluster = DevCluster(
        4, program="QVOL_OLD", disk=VOLATILE_DISK, disk_nodes=["node3"]
    )
    cluster.create_volume(size="128MiB")
    data = (bytes(BLOCK_SIZE) + os.urandom(7 * BLOCK_SIZE)) * 32
    with cluster.connect_at_controller() as client:
        for index in range(64):
            client.write(index * MIB, data)
    time.sleep(3)
    cluster.upgrade_nodes(*cluster.nodes)
    cluster.wait_for_hosts()
    cluster.connect_at_controller().disconnect()
    cluster.disks["node3"].send_command("io_delay 50000")
    cluster.retry_cli("volume move disk --from node3 --to node4 --no-wait")
    is_finished = wait_until(lambda: cluster.search_logs("resync finished"), 10)
    cluster.disks["node3"].send_command("io_delay 0")
    check_promise(is_finished, "the resync of 64 MiB took over 10 s")
