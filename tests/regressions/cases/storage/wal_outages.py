"""A disk whose writes keep failing loses its replicas."""

import threading
import time

from harness.blocks import BLOCK_SIZE, MIB, build_blocks, count_wrong_blocks
from harness.dev_cluster import DevCluster
from harness.processes import run_command
from harness.verdicts import check_promise, register_case, wait_until


@register_case()
def replace_delay_with_failed_disk():
    """The write to `other` makes node1 store a witness record."""
    cluster = DevCluster(
        5, {"replace_delay": "15s"}, disk={"size": 700 * MIB}, disk_nodes=["node1"]
    )
    cluster.create_volume(size="16MiB")
    cluster.write_block("node1")
    cluster.create_volume("other", ["node3", "node4", "node5"], "16MiB")
    time.sleep(12)
    run_command("chattr", "+i", *cluster.list_files("node1"))
    cluster.write_block("node4", export="other")
    is_replaced = wait_until(lambda: "node1" not in cluster.list_replica_hosts(), 49, 1)
    check_promise(is_replaced, "node1 is a member after 49 s, with replace_delay=15s")


@register_case()
def written_replica_on_failed_disk():
    """A replica that waits for the WAL is replaced long before the default `replace_delay`."""
    cluster = DevCluster(4, disk={"size": 700 * MIB}, disk_nodes=["node1"])
    cluster.create_volume(size="16MiB")
    with cluster.connect_at_controller() as client:
        run_command("chattr", "+i", cluster.nodes["node1"].mapped_directory / "wal")
        client.write_block(0)
    is_replaced = wait_until(lambda: "node1" not in cluster.list_replica_hosts(), 30, 1)
    check_promise(is_replaced, "node1 is a member 30 s after its write failed")


@register_case("data-0", "checkpoint-0")
def replica_with_failing_write_back(file_name):
    """node1's WAL works, so nothing is in doubt. Status names the disk, and its replica is replaced."""
    cluster = DevCluster(4, disk={"size": 700 * MIB}, disk_nodes=["node1"])
    cluster.create_volume(size="16MiB")
    with cluster.connect_at_controller() as client:
        run_command("chattr", "+i", cluster.nodes["node1"].mapped_directory / file_name)
        for index in range(16):
            client.write_block(index)
            time.sleep(4 if index == 0 else 0.1)
    is_replaced = wait_until(lambda: "node1" not in cluster.list_replica_hosts(), 30, 1)
    check_promise(is_replaced, "node1 is a member 30 s after its write-back failed")
    kinds = cluster.list_problem_kinds()
    check_promise("disk_unavailable" in kinds, f"status has the problems {kinds}")
    check_promise(not (lines := cluster.search_logs("is damaged")), f"{lines=}")


@register_case("data-0", "checkpoint-0")
def write_back_outage_of_two_disks(file_name):
    """Writes to one file fail for 30 s on a majority, while a guest writes until the WALs are full."""
    names = ["node2", "node3"]
    cluster = DevCluster(
        3, {"wal_size": "4MiB"}, disk={"size": 96 * MIB}, disk_nodes=names
    )
    cluster.create_volume(size="16MiB")
    paths = [cluster.nodes[name].mapped_directory / file_name for name in names]
    run_command("chattr", "+i", *paths)
    threading.Timer(30, run_command, ["chattr", "-i", *paths]).start()
    client, indexes = cluster.connect_client(timeout=60), range(4096)
    start_time = time.monotonic()
    for first in indexes[::8]:
        client.write(first * BLOCK_SIZE, build_blocks("data", range(first, first + 8)))
    assert time.monotonic() - start_time > 25, "the writes did not wait for the outage"
    client.close()
    cluster.wait_until_healthy()
    cluster.kill_nodes(*cluster.nodes)
    cluster.start_nodes(*names)
    counts = count_wrong_blocks(cluster.connect_client("node2"), ["data"], indexes)
    check_promise(not counts, f"acknowledged blocks read as {counts}")
    check_promise(not (lines := cluster.search_logs("stops voting")), f"{lines=}")
