"""A write outage of two disks costs no replica if it ends unevenly."""

import time

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.processes import run_command
from harness.verdicts import check_promise, register_case


@register_case("uneven", "simultaneous")
def wal_write_succeeds_first(variant):
    """All writes fail for 20 s, and all but the WAL's for 1 s more. `simultaneous` is the control."""
    failing_hosts = ["node1", "node2"]
    cluster = DevCluster(3, disk={"size": 1500 * MIB}, disk_nodes=failing_hosts)
    cluster.create_volume(size="16MiB")
    cluster.write_block("node1")
    time.sleep(12)
    cluster.write_block("node1")
    time.sleep(2)
    paths = cluster.list_files(*failing_hosts)
    run_command("chattr", "+i", *paths)
    time.sleep(20)
    if "uneven" in variant:
        run_command("chattr", "-i", *[path for path in paths if path.name == "wal"])
    time.sleep(1)
    run_command("chattr", "-i", *paths)
    result = cluster.try_write_block("node3", timeout=15)
    doubt_count = len(cluster.search_logs("stops voting"))
    check_promise(
        result == "done" and not doubt_count,
        f"after the outage, a write gave {result!r}, with doubt_count={doubt_count}",
    )
