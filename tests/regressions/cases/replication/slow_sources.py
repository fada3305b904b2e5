"""A repair does not depend on a slow disk if the other voters have every write between them."""

import time

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.verdicts import check_promise, register_case, wait_until


@register_case(timeout=200)
def repair_beside_slow_disk():
    """node3 and node2 restart in turn. During their resyncs, each request of node1's disk takes 150 ms."""
    settings = {
        "wal_size": "8MiB",
        "replace_delay": "10s",
        "resync_max_rate": "1MiB",
        "resync_min_rate": "1MiB",
    }
    disk = {"size": 200 * MIB, "is_volatile": True}
    cluster = DevCluster(4, settings, disk=disk, disk_nodes=["node1"])
    cluster.create_volume(nodes=("node1", "node2", "node3"), size="64MiB")
    client = cluster.connect_at_controller("node1")
    for index, name in enumerate(("node3", "node2")):
        cluster.kill_nodes(name)
        client.write(index * 12 * MIB, b"b" * (12 * MIB))
        time.sleep(0.5)
        cluster.start_nodes(name)
    client.close()
    client = cluster.connect_client("node2")
    client.write_block(1)
    cluster.disks["node1"].send_command("io_delay 150000")
    for _ in range(10):
        client.write_block(1)
        time.sleep(0.3)

    def list_states():
        return [it["state"] for it in cluster.show_volume(via="node2")["replicas"]]

    is_repaired = wait_until(lambda: list_states().count("complete") >= 2, 58, 1)
    states = list_states()
    cluster.disks["node1"].send_command("io_delay 0")
    check_promise(is_repaired, f"after 60 s, the replicas have {states=}")
