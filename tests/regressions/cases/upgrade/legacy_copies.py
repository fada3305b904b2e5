"""A resync does not multiply a damaged block of 0.1.0 whose CRC32C still matches."""

import collections
import os
import signal
import time

from harness.blocks import BLOCK_SIZE, MIB, build_block, find_content, overwrite_file
from harness.deployment import Deployment
from harness.dev_cluster import DevCluster
from harness.processes import get_program
from harness.verdicts import (
    Skipped,
    check_promise,
    log_message,
    register_case,
    require_condition,
)


def move_replica(cluster, source, target, is_source_dead):
    if is_source_dead:
        cluster.kill_nodes(source)
    cluster.retry_cli(f"volume move disk --from {source} --to {target}")
    cluster.wait_until_healthy()


@register_case("three_replacements", "two_moves", "three_moves")
def zeroed_legacy_block_is_copied(variant):
    """Each device zeroes another legacy block with the CRC32C of zeroes."""
    cluster = Deployment(6, program="QVOL_OLD")
    cluster.create_volume(size="64MiB")
    indexes = {"node1": 0, "node2": 1000, "node3": 2000}
    with cluster.connect_at_controller() as client:
        for index in indexes.values():
            client.write(index * BLOCK_SIZE, build_block("data", index))
    locations = [cluster.find_block(name, index=it) for name, it in indexes.items()]
    time.sleep(2)
    cluster.stop_nodes(*cluster.nodes)
    for path, offset in locations:
        overwrite_file(path, offset, bytes(BLOCK_SIZE))
    cluster.program = get_program()
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_for_hosts()
    cluster.connect_at_controller().disconnect()
    move_replica(cluster, "node3", "node4", "replacement" in variant)
    move_replica(cluster, "node2", "node5", "replacement" in variant)
    if variant.startswith("three"):
        move_replica(cluster, "node1", "node6", "replacement" in variant)
    time.sleep(4)
    client = cluster.connect_at_controller(cluster.list_replica_hosts()[-1])
    labels = {
        name: collections.Counter(client.read_label(index) for _ in range(20))
        for name, index in indexes.items()
    }
    log_message(cluster.query_json("status")["problems"])
    check_promise(
        all(set(counts) == {"data"} for counts in labels.values()),
        f"by the host that zeroed the block, 20 reads gave {labels}",
    )


@register_case()
def torn_legacy_block_is_copied():
    """A power cut under 0.1.0 tears a colliding write on node2. node1 and node3 commit it."""
    cluster = Deployment(6, program="QVOL_OLD")
    cluster.create_volume(size="64MiB")
    client = cluster.connect_at_controller()
    time.sleep(2)
    cluster.signal_nodes(signal.SIGSTOP, "node2")
    with client:
        client.write_block(0, "new")
        client.write_block(9)
    cluster.kill_nodes("node1", "node3")
    cluster.signal_nodes(signal.SIGCONT, "node2")
    time.sleep(0.1)
    cluster.kill_nodes("node2", "node4", "node5", "node6")
    wal_path = cluster.nodes["node2"].data_directory / "wal"
    if not (match := find_content([wal_path], build_block("new", 0))):
        raise Skipped("node2 did not store the entry")
    overwrite_file(*match, build_block("old", 0))
    cluster.program = get_program()
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_for_hosts()
    cluster.connect_at_controller().disconnect()
    for source, target in [(3, 4), (2, 5), (1, 6)]:
        move_replica(cluster, f"node{source}", f"node{target}", False)
    client = cluster.connect_client()
    labels = collections.Counter(client.read_label(0) for _ in range(20))
    check_promise(set(labels) == {"new"}, f"20 reads gave {labels}")


@register_case()
def voters_return_during_copy():
    """node4 copies from node1, which has zeroed the last block. node2 returns stale, and then node3 dies."""
    rates = {
        f"{name}.resync_{bound}_rate": rate
        for name, rate in [("node2", "256KiB"), ("node4", "1MiB")]
        for bound in ("min", "max")
    }
    cluster = DevCluster(4, rates, program="QVOL_OLD")
    cluster.create_volume(size="64MiB")
    last_index = 12 * MIB // BLOCK_SIZE
    data = (bytes(BLOCK_SIZE) + os.urandom(7 * BLOCK_SIZE)) * 32
    with cluster.connect_at_controller() as client:
        for index in range(12):
            client.write(index * MIB, data)
        client.write(last_index * BLOCK_SIZE, build_block("data", last_index))
    path, offset = cluster.find_block("node1", index=last_index)
    time.sleep(2)
    cluster.stop_nodes(*cluster.nodes)
    overwrite_file(path, offset, bytes(BLOCK_SIZE))
    cluster.program = get_program()
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_for_hosts()
    with cluster.connect_at_controller() as client:
        cluster.kill_nodes("node2")
        for index in range(32, 36):
            client.write(index * MIB, os.urandom(MIB))
    cluster.retry_cli("volume move disk --from node3 --to node4 --no-wait")
    time.sleep(5)
    cluster.start_nodes("node2")
    time.sleep(1)
    cluster.kill_nodes("node3")
    require_condition(
        lambda: cluster.search_logs("node4 replaced node3"), 90, "the end of the move"
    )
    time.sleep(1)
    cluster.kill_nodes("node2")
    client = cluster.connect_client("node4")
    labels = collections.Counter(client.read_label(last_index) for _ in range(20))
    log_message(cluster.search_logs("resync finished"))
    check_promise(set(labels) == {"data"}, f"20 reads gave {labels}")
