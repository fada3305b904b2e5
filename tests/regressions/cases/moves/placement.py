"""Creates and moves put replicas where they say."""

import signal
import threading
import time

from harness.dev_cluster import DevCluster
from harness.verdicts import check_promise, register_case


@register_case(core_count=2)
def create_after_rack_returns():
    """A create ran during the rack's outage. A pause of 100 ms stands in for network latency."""
    cluster = DevCluster(9, {"wal_size": "8MiB"}, "--racks 3")
    rack_hosts = [
        name
        for name, node in cluster.nodes.items()
        if node.rack == cluster.nodes["node3"].rack
    ]
    cluster.kill_nodes(*rack_hosts)
    cluster.run_cli("volume create earlier --size 1MiB")
    time.sleep(5)
    cluster.start_nodes(*rack_hosts)
    time.sleep(20)
    cluster.wait_for_hosts()
    cluster.signal_nodes(signal.SIGSTOP, *rack_hosts)
    threading.Timer(0.1, cluster.signal_nodes, (signal.SIGCONT, *rack_hosts)).start()
    cluster.run_cli("volume create disk --size 1MiB --count 30")
    volumes = [
        volume
        for volume in cluster.query_json("volume list")
        if volume["name"].startswith("disk")
    ]
    count = sum(
        len({cluster.nodes[it["node"]].rack for it in volume["replicas"]}) < 3
        for volume in volumes
    )
    assert len(volumes) == 30
    check_promise(
        not count, f"{count} of 30 new volumes have their majority in one rack"
    )


@register_case()
def move_of_learner():
    cluster = DevCluster(5)
    cluster.create_volume(size="16MiB")
    cluster.fill_volume("node1", 8)
    cluster.run_cli("host resync-limits --max-rate 1MiB")
    cluster.run_cli("volume move disk --from node3 --to node4 --no-wait")
    result = cluster.try_cli("volume move disk --from node4 --to node5 --no-wait")
    time.sleep(25)
    cluster.wait_until_healthy()
    hosts = cluster.list_replica_hosts()
    check_promise(
        result.returncode != 0 or "node4" not in hosts,
        f"the move off node4 says {result.text!r}; the replicas are on {hosts}",
    )


@register_case()
def move_out_of_lost_rack():
    """All 6 hosts of one of three racks are dead, and the command names no target."""
    cluster = DevCluster(18, {"wal_size": "8MiB"}, "--racks 3")
    cluster.create_volume(size="16MiB")
    cluster.wait_until_healthy()
    rack = cluster.nodes["node3"].rack
    cluster.kill_nodes(
        *(name for name, node in cluster.nodes.items() if node.rack == rack)
    )
    time.sleep(10)
    result = cluster.try_cli("volume move disk --from node3", timeout=60)
    check_promise(
        result.returncode == 0,
        f"beside 10 healthy hosts, the move says {result.text!r}",
    )
