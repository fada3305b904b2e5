"""A write outage of two disks costs no replica if it ends unevenly."""

import time

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.processes import run_command
from harness.verdicts import check_promise, register_case


@register_case("mapped_uneven", "mapped_simultaneous", "sparse_uneven")
def wal_write_succeeds_first(variant):
    """All writes fail for 20 s, and all but the WAL's for 1 s more. The last two variants are controls."""
    failing_hosts = ["node1", "node2"]
    settings = {"storage_layout": "mapped"} if "mapped" in variant else {}
    cluster = DevCluster(
        3, settings, disk={"size": 1500 * MIB}, disk_nodes=failing_hosts
    )
    cluster.create_volume(size="16MiB")
    cluster.write_block("node1")
    time.sleep(12)
    cluster.write_block("node1")
    time.sleep(2)
    directories = [cluster.nodes[name].data_directory for name in failing_hosts]
    paths = [path for directory in directories for path in directory.iterdir()]
    run_command("chattr", "+i", *paths)
    time.sleep(20)
    if "uneven" in variant:
        run_command("chattr", "-i", *[directory / "wal" for directory in directories])
    time.sleep(1)
    run_command("chattr", "-i", *paths)
    result = cluster.try_write_block("node3", timeout=15)
    doubt_count = len(cluster.search_logs("stops voting"))
    check_promise(
        result == "done" and not doubt_count,
        f"after the outage, a write gave {result!r}, with doubt_count={doubt_count}",
    )
