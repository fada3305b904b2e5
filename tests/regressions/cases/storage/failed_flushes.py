"""A failed flush that drops a device's cache loses no acknowledged write, even if the engine did not issue it."""

import errno
import time
from collections import Counter

from harness.blocks import BLOCK_SIZE, MIB, build_block, get_label
from harness.dev_cluster import DevCluster
from harness.disks import LoopDisk
from harness.nbd_client import READ, WRITE
from harness.processes import create_directory, get_program, run_command
from harness.verdicts import check_promise, register_case

# The first copy of the record `disks.json`.
TABLE_SECTOR = 3 * 1024
# Every second block, so that the write-back needs one request for each.
INDEXES = range(0, 3600, 2)


def count_labels(client):
    requests = [(READ, it * BLOCK_SIZE, BLOCK_SIZE) for it in INDEXES]
    replies = client.run_requests(requests)
    return Counter(
        errno.errorcode.get(it.errno) or get_label(it.data) for it in replies
    )


@register_case()
def record_of_raw_device():
    """The flush of `disk add` fails during node1's write-back. Then the only other copy is lost."""
    disk = LoopDisk(256 * MIB, None, is_volatile=True)
    run_command(get_program(), "format", "--device", disk.device)
    cluster = DevCluster(3, {"node1.data_directory": disk.device})
    cluster.create_volume()
    client = cluster.connect_at_controller()
    cluster.fill_volume("node1", 15)
    # A write-back starts 3 s after the last write.
    time.sleep(4)
    cluster.kill_nodes("node3")
    client.complete_requests(
        [(WRITE, it * BLOCK_SIZE, build_block("new", it)) for it in INDEXES]
    )
    disk.send_command("io_delay 2000")
    time.sleep(3.2)
    disk.send_command(f"flush_error_after {TABLE_SECTOR}")
    cluster.run_cli(f"disk add node1 {create_directory()}")
    disk.send_command("io_delay 0")
    time.sleep(3)
    cluster.kill_nodes("node2")
    cluster.wipe_node("node2")
    cluster.start_nodes("node2", "node3")
    result = cluster.try_client("node3", None, 90, count_labels)
    check_promise(result == {"new": len(INDEXES)}, f"the reads gave {result=}")
