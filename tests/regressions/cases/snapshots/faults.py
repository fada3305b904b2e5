"""Snapshots stay exact through rebuilds, corruption, their limit and full disks."""

import itertools
import random
import time

from harness.blocks import BLOCK_SIZE, MIB, build_block, find_content
from harness.dev_cluster import DevCluster
from harness.snapshots import ModelledVolume, read_export
from harness.verdicts import check_promise, register_case, require_condition, wait_until

MAX_SNAPSHOT_COUNT = 32


def is_replaced(cluster, node):
    status = cluster.show_volume()
    hosts = [replica["node"] for replica in status["replicas"]]
    return status["state"] == "healthy" and node not in hosts


def wait_for_allocation(cluster, expected_bytes):
    def list_allocations():
        return [it["allocated_bytes"] for it in cluster.show_volume()["replicas"]]

    is_reached = wait_until(lambda: list_allocations() == [expected_bytes] * 3, 60)
    check_promise(is_reached, f"replicas hold {list_allocations()}, {expected_bytes=}")


@register_case()
def churn_during_two_rebuilds():
    rates = {"resync_max_rate": "8MiB", "resync_min_rate": "8MiB"}
    cluster = DevCluster(5, {"replace_delay": "2s", **rates})
    volume, generator = ModelledVolume(cluster, 32 * MIB), random.Random(1)
    volume.write_random(0, 31 * MIB)
    numbers = itertools.count()

    def change_snapshots():
        for _ in range(20):
            volume.write_random(generator.randrange(30 * MIB), 20_000)
        volume.trim_range(generator.randrange(30 * MIB), 100_000)
        volume.create_snapshot(f"s{next(numbers)}")
        if len(volume.snapshots) > 4:
            volume.delete_snapshot(generator.choice(list(volume.snapshots)))

    for node in ("node2", "node3"):
        cluster.kill_nodes(node)
        deadline = time.monotonic() + 60
        while not is_replaced(cluster, node) and time.monotonic() < deadline:
            change_snapshots()
            time.sleep(0.5)
        check_promise(is_replaced(cluster, node), f"{node} is replaced within 60 s")
    volume.check_replicas()


@register_case()
def corrupt_middle_snapshot():
    cluster = DevCluster(3, {"wal_size": "4MiB"})
    volume = ModelledVolume(cluster, 4 * MIB)
    for name, indexes in [("first", [0, 1]), ("middle", [0, 1]), ("last", [1])]:
        for index in indexes:
            volume.write_data(index * BLOCK_SIZE, build_block(name, index))
        volume.create_snapshot(name)
    volume.write_random(0, MIB)
    # Block 0 shows through the last snapshot, and block 1 does not.
    for index in (0, 1):
        cluster.corrupt_block("node2", "middle", index)
    cluster.run_cli("volume scrub disk")
    for index in (0, 1):
        block = build_block("middle", index)
        require_condition(
            lambda block=block: find_content(cluster.list_block_files("node2"), block),
            60,
            f"the repair of block {index}",
        )
    volume.check_replicas()
    volume.disconnect_writer()
    cluster.run_cli("snapshot revert disk last")
    cluster.kill_nodes("node1")
    is_exact = read_export(cluster, "disk", "node2") == volume.snapshots["last"]
    check_promise(is_exact, f"after the revert, {is_exact=}")


@register_case()
def lost_host_at_limit_on_full_disks():
    settings = {"wal_size": "4MiB", "replace_delay": "5s"}
    cluster = DevCluster(4, settings, disk={"size": 200 * MIB})
    volume = ModelledVolume(cluster, 16 * MIB)

    lengths = [15 * MIB] * 8 + [25 * BLOCK_SIZE] * (MAX_SNAPSHOT_COUNT - 8)
    for number, length in enumerate(lengths):
        volume.write_random(0, length)
        volume.create_snapshot(f"s{number}")
    assert cluster.try_cli("snapshot create disk extra").returncode == 5
    for node in ("node1", "node2"):
        cluster.disks[node].fill_to_share(0.95)
    cluster.kill_nodes("node3")
    require_condition(lambda: is_replaced(cluster, "node3"), 90, "the replacement")
    allocated_bytes = sum(lengths) + BLOCK_SIZE
    wait_for_allocation(cluster, allocated_bytes)
    volume.delete_snapshot("s3")
    cluster.kill_nodes("node2")
    cluster.start_nodes("node2")
    volume.create_snapshot("extra")
    wait_for_allocation(cluster, allocated_bytes - lengths[3])
    volume.check_replicas()
