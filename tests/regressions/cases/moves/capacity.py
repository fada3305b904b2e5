"""A guest gets no ENOSPC while the cluster has room."""

import collections
import os
import time

from harness.blocks import MIB
from harness.deployment import Deployment
from harness.dev_cluster import DevCluster
from harness.guest import Guest
from harness.nbd_client import WRITE
from harness.verdicts import check_promise, register_case, wait_until

SMALL_DISKS = {"wal_size": "4MiB", "capacity": "200MiB"}


def create_beside_empty_hosts(cluster, empty_hosts, count, size):
    """Creates v-1 to v-COUNT on the other hosts, and pins no replica."""
    for host in empty_hosts:
        cluster.run_cli(f"host drain {host}")
    cluster.run_cli(f"volume create v --size {size} --count {count}")
    for host in empty_hosts:
        cluster.run_cli(f"host drain {host} --cancel")
    return [f"v-{index + 1}" for index in range(count)]


def count_replicas(cluster):
    volumes = cluster.read_json("volume list")
    return collections.Counter(it["node"] for v in volumes for it in v["replicas"])


def count_moves(cluster):
    metrics = map(cluster.get_metrics, cluster.nodes)
    return sum(it["qvol_replacements_started_total"] for it in metrics)


def grow_volumes(cluster, names, mib_count, interval):
    """Appends 1 MiB to each volume in each interval, and verifies all data."""
    clients = [cluster.connect_client("node1", name) for name in names]
    data = os.urandom(MIB)
    for index in range(mib_count):
        for client in clients:
            (reply,) = client.run_requests([(WRITE, index * MIB, data)], 1)
            if reply.errno:
                check_promise(False, f"errno {reply.errno} at {index} MiB")
        time.sleep(interval)
    for client in clients:
        assert all(client.read(it * MIB, MIB) == data for it in range(mib_count))


@register_case(core_count=2)
def volumes_grow_beside_empty_hosts():
    cluster = DevCluster(6, SMALL_DISKS)
    names = create_beside_empty_hosts(cluster, ["node4", "node5", "node6"], 6, "40MiB")
    grow_volumes(cluster, names, 40, 0.4)
    check_promise(count_moves(cluster) <= 9, f"{count_moves(cluster)} moves")


@register_case(core_count=2)
def volumes_grow_without_the_store():
    cluster = Deployment(6, SMALL_DISKS)
    cluster.run_cli("volume create v --size 34MiB --count 6 --nodes node1,node2,node3")
    cluster.etcd.kill()
    grow_volumes(cluster, [f"v-{index + 1}" for index in range(6)], 34, 0.8)
    counts = count_replicas(cluster)
    move_count = sum(counts[name] for name in ["node4", "node5", "node6"])
    check_promise(move_count <= 9, f"{move_count} of 18 replicas have left")


@register_case(core_count=2)
def doubling_under_load_follows_the_dry_run():
    cluster = DevCluster(6, SMALL_DISKS)
    cluster.run_cli("rebalance pause")
    cluster.create_volume(size="4MiB")
    for name in create_beside_empty_hosts(
        cluster, ["node4", "node5", "node6"], 6, "20MiB"
    ):
        cluster.fill_volume("node1", 20, name)
    guest = Guest(cluster.nodes["node2"].nbd_socket, interval=0.01)
    time.sleep(3)
    report = cluster.read_json("rebalance --dry-run")
    assert (len(report["planned"]), count_moves(cluster)) == (9, 0), report
    cluster.run_cli("rebalance resume")

    def is_balanced():
        report = cluster.read_json("rebalance status")
        return not report["planned"] and not report["running"]

    check_promise(wait_until(is_balanced, 60, 0.5), "the moves do not end")
    check_promise(count_moves(cluster) == 9, f"{count_moves(cluster)} moves")
    guest.check_service(0, 2)
    assert cluster.list_replica_hosts() == ["node1", "node2", "node3"]
    assert len(cluster.read_json("volume list --host node4 --state healthy")) == 3


@register_case(core_count=2)
def kills_during_rebalancing():
    """A target, a source and then all nodes are killed while replicas move under guests."""
    rates = {"resync_max_rate": "16MiB", "resync_min_rate": "16MiB"}
    cluster = DevCluster(6, {**SMALL_DISKS, **rates})
    cluster.run_cli("rebalance pause")
    names = create_beside_empty_hosts(cluster, ["node4", "node5", "node6"], 6, "21MiB")
    data = os.urandom(20 * MIB)
    for name in names:
        with cluster.connect_client("node1", name) as client:
            client.write(MIB, data)
    guests = [
        Guest(node.nbd_socket, f"{name}@guest", depth=4)
        for node, name in zip(cluster.nodes.values(), names)
    ]
    cluster.run_cli("rebalance resume")

    def list_running_moves():
        return cluster.read_json("rebalance status")["running"]

    for end in ("to", "from", None):
        moves = wait_until(list_running_moves, 30, 0.05)
        assert moves, f"no move runs before the kill of {end=}"
        victims = [moves[0][end]["host"]] if end else list(cluster.nodes)
        cluster.kill_nodes(*victims)
        time.sleep(1)
        cluster.start_nodes(*victims)

    def is_settled():
        volumes = cluster.read_json("volume list --state healthy")
        return [len(it["replicas"]) for it in volumes] == [3] * 6

    check_promise(wait_until(is_settled, 60, 0.2), "the moves do not end")
    for guest, name in zip(guests, names):
        guest.check_service(0, 20)
        with cluster.connect_client("node1", name) as client:
            check_promise(client.read(MIB, len(data)) == data, f"the data of {name}")


@register_case()
def rack_returns_from_a_drain():
    cluster = DevCluster(6, options="--racks 3")
    last_rack = cluster.nodes["node6"].rack
    rack = [name for name, node in cluster.nodes.items() if node.rack == last_rack]
    assert len(rack) == 2
    create_beside_empty_hosts(cluster, rack, 8, "8MiB")

    def count_replicas_in_rack():
        counts = count_replicas(cluster)
        return sum(counts[name] for name in rack) if counts.total() == 24 else None

    is_repaired = wait_until(lambda: count_replicas_in_rack() == 8, 30, 0.5)
    check_promise(is_repaired, "volumes keep a majority in one rack")
    check_promise(count_moves(cluster) == 8, f"{count_moves(cluster)} moves")


@register_case(core_count=2)
def rebuild_leaves_five_percent():
    cluster = DevCluster(4, {**SMALL_DISKS, "replace_delay": "2s"})
    for index in range(48):
        nodes = [f"node{(index + offset) % 4 + 1}" for offset in range(3)]
        cluster.create_volume(f"v{index}", nodes, "8MiB")
        cluster.fill_volume("node1", 4, f"v{index}")
    cluster.kill_nodes("node4")
    del cluster.nodes["node4"]
    assert wait_until(lambda: count_moves(cluster) >= 15, 30, 0.5)
    time.sleep(8)
    for name in cluster.nodes:
        free_mib = cluster.get_metrics(name)["qvol_disk_free_bytes"] / MIB
        check_promise(free_mib >= 10, f"{name} has {free_mib} of 200 MiB free")


@register_case()
def create_avoids_a_nearly_full_host():
    """node3 is alone in its rack, and has less than a new replica requires."""
    settings = {"wal_size": "4MiB", "node3.capacity": "24MiB"}
    cluster = DevCluster(5, settings, options="--racks 3")
    result = cluster.try_cli("volume create v --size 1GiB --count 4", timeout=15)
    check_promise(result.returncode == 0, f"the create failed: {result.text}")
    result = cluster.try_cli("volume create w --size 1GiB --nodes node3", timeout=15)
    check_promise("host node3 is full" in result.text, result.text)


@register_case()
def create_on_a_shared_file_system():
    """Another program has left 4% of each file system."""
    cluster = DevCluster(3, {"wal_size": "4MiB"}, disk={"size": 1024 * MIB})
    for disk in cluster.disks.values():
        disk.fill_to_share(0.96)

    def has_measured(name):
        return cluster.get_metrics(name)["qvol_disk_free_bytes"] < 48 * MIB

    assert wait_until(lambda: all(map(has_measured, cluster.nodes)), 30)
    time.sleep(2)
    result = cluster.try_cli("volume create disk --size 8MiB", timeout=15)
    check_promise(result.returncode == 0, f"the create failed: {result.text}")
    cluster.fill_volume("node1", 8)


@register_case()
def sizes_are_checked_and_spread():
    cluster = DevCluster(6, {"capacity": "10GiB"})
    result = cluster.try_cli("volume create huge --size 2TiB")
    check_promise("--allow-oversize" in result.text, "2 TiB were accepted")
    for index in range(12):
        size = "4GiB" if index % 3 == 0 else "128MiB"
        cluster.run_cli(f"volume create v{index} --size {size}", via="node1")
    report = cluster.read_json("df")
    assert report["cluster"]["provisioned_bytes"] == 3 * 17 * 1024 * MIB
    provisioned = [it["provisioned_bytes"] // MIB for it in report["hosts"].values()]
    check_promise(4096 <= min(provisioned) and max(provisioned) < 16384, provisioned)
    assert cluster.try_cli("volume resize v0 --size 2TiB").returncode != 0
    cluster.run_cli("volume resize v0 --size 200GiB")
    cluster.run_cli("volume resize v0 --size 2TiB --allow-oversize")


@register_case("dead", "full", core_count=2)
def moves_stop_beside_an_unusable_rack(variant):
    """Every volume has a majority in one rack, and the third rack cannot take a replica."""
    settings = {**SMALL_DISKS, "replace_delay": "2s"}
    if variant == "full":
        settings |= {"node3.capacity": "24MiB", "node6.capacity": "24MiB"}
    cluster = DevCluster(6, settings, options="--racks 3")
    assert cluster.nodes["node3"].rack == cluster.nodes["node6"].rack
    cluster.run_cli("rebalance pause")
    for name in create_beside_empty_hosts(cluster, ["node3", "node6"], 6, "20MiB"):
        cluster.fill_volume("node1", 20, name)
    if variant == "dead":
        cluster.kill_nodes("node3", "node6")
        del cluster.nodes["node3"], cluster.nodes["node6"]
    cluster.run_cli("rebalance resume")
    time.sleep(15)
    count = count_moves(cluster)
    time.sleep(15)
    report = cluster.read_json("rebalance status")
    check_promise(
        count == count_moves(cluster) <= 3
        and not report["planned"] + report["running"],
        f"{count} moves, then {count_moves(cluster)}, and {report}",
    )
    assert len(cluster.read_json("volume list --state healthy")) == 6
