"""Resyncs that a full disk cannot store do not block the resync that would free it."""

import os
import time

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import TRIM
from harness.verdicts import check_promise, register_case, require_condition, wait_until


def write_range(client, first_mib, end_mib):
    data = os.urandom(MIB)
    for index in range(first_mib, end_mib):
        client.write(index * MIB, data)


@register_case("stale_neighbours", "complete_neighbours")
def missed_discard(variant):
    """node3 is full, and is down during a discard that makes room for all that it lacks."""
    rates = {"resync_min_rate": "8MiB", "resync_max_rate": "8MiB"}
    cluster = DevCluster(3, {"wal_size": "8MiB", "node3.capacity": "256MiB", **rates})
    names = ["grown1", "grown2", "grown3", "disk"]
    for name in names:
        cluster.create_volume(name)
    *neighbours, client = (cluster.connect_client("node1", name) for name in names)

    def is_full():
        return cluster.get_metrics("node3")["qvol_disk_full"]

    for neighbour in neighbours:
        write_range(neighbour, 500, 508)
    write_range(client, 64, 280)
    require_condition(is_full, 15, "a full node3")
    time.sleep(3)
    cluster.stop_nodes("node3")
    if variant == "stale_neighbours":
        for neighbour in neighbours:
            write_range(neighbour, 500, 548)
    write_range(client, 0, 40)
    client.complete_requests([(TRIM, 64 * MIB, 256 * MIB)])
    cluster.start_nodes("node3")
    is_healthy = wait_until(lambda: cluster.show_volume()["state"] == "healthy", 120, 1)
    received_bytes = cluster.get_metrics("node3")["qvol_resync_received_bytes_total"]
    for name in names:
        cluster.try_cli(f"volume show {name}")
    check_promise(
        is_healthy,
        f"the volume is not healthy after 120 s: {is_full()=}, {received_bytes=}",
    )
    # 60 s at the configured rate, however busy the machine is.
    check_promise(received_bytes < 60 * 8 * MIB, f"the resyncs took {received_bytes=}")


@register_case("stale_neighbours", "complete_neighbours", "moving_neighbours")
def rebuild_from_shared_sources(variant):
    """Four full hosts resync from node1 and node2, which are also the sources of a rebuild."""
    rates = {"resync_min_rate": "4MiB", "resync_max_rate": "4MiB"}
    full_hosts = [f"node{number}" for number in range(5, 9)]
    capacities = {f"{host}.capacity": "56MiB" for host in full_hosts}
    cluster = DevCluster(8, {"wal_size": "8MiB", **rates, **capacities})
    # The rebalancer moves the full hosts' replicas to node4, which ends their resyncs.
    if variant != "moving_neighbours":
        cluster.run_cli("rebalance pause")
    cluster.create_volume()
    cluster.fill_volume("node1", 16)
    hosts = {f"{host}-{index}": host for host in full_hosts for index in range(2)}
    for name, host in hosts.items():
        cluster.create_volume(name, ["node1", "node2", host])
    for name in hosts:
        cluster.fill_volume(
            "node1", 4 if variant == "complete_neighbours" else 60, name
        )
    cluster.kill_nodes("node3")
    time.sleep(3)
    cluster.retry_cli("volume move disk --from node3 --to node4 --no-wait")
    start_bytes = cluster.get_metrics("node4")["qvol_resync_received_bytes_total"]
    has_moved = wait_until(lambda: "node3" not in cluster.list_replica_hosts(), 45, 1)
    cluster.try_cli("volume show disk")
    check_promise(has_moved, "the rebuild of 16 MiB did not end in 45 s")
    end_bytes = cluster.get_metrics("node4")["qvol_resync_received_bytes_total"]
    check_promise(
        end_bytes - start_bytes < 48 * MIB,
        f"node4 received {end_bytes - start_bytes} bytes during a rebuild of 16 MiB",
    )
