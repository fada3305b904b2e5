"""A temporary write outage of two disks costs no replica."""

import time

from harness.dev_cluster import DevCluster
from harness.disks import XFS_DISK
from harness.processes import run_command
from harness.verdicts import check_promise, register_case


@register_case(
    "ok_to_stop", "unrelated_guest", "unrelated_restart", "own_write", "write_back"
)
def write_outage_with_trigger(variant):
    """Writes on node1 and node2 fail for 20 s. Only with `own_write` does `disk` have a client meanwhile.

    With `write_back`, the outage starts between a write and its write-back.
    """
    failing_hosts = ["node1", "node2"]
    cluster = DevCluster(
        6, disk={**XFS_DISK, "file_system": "ext4"}, disk_nodes=failing_hosts
    )
    cluster.create_volume(size="16MiB")
    cluster.create_volume("other", ["node4", "node5", "node6"], "16MiB")
    cluster.write_block("node1")
    time.sleep(12)
    paths = cluster.list_files(*failing_hosts)
    if variant == "write_back":
        cluster.write_block("node1")
        time.sleep(2)
    run_command("chattr", "+i", *paths)
    deadline = time.monotonic() + 20
    if variant == "ok_to_stop":
        cluster.try_cli("host ok-to-stop node3")
    elif variant == "unrelated_guest":
        cluster.write_block("node4", export="other")
    elif variant == "unrelated_restart":
        cluster.restart_nodes("node6")
    elif variant == "own_write":
        cluster.try_write_block("node3", timeout=15, index=1)
    time.sleep(max(0, deadline - time.monotonic()))
    run_command("chattr", "-i", *paths)
    time.sleep(5)
    label = cluster.try_read_label("node3", timeout=20)
    cluster.try_cli("status")
    check_promise(label == "data", f"5 s after the outage, a read gave {label!r}")
    result = cluster.try_write_block("node3", timeout=10, index=2)
    check_promise(result == "done", f"after the outage, a write gave {result!r}")
