"""A salvage does not take a punched block for the zeroes that it once held."""

import os
import time

from harness.blocks import BLOCK_SIZE, MIB, build_block, overwrite_file, read_file
from harness.dev_cluster import DevCluster
from harness.verdicts import check_promise, register_case


@register_case("zeroes", "random", "intact")
def outdated_entry_of_punched_block(variant):
    """node1's device loses one write of table page 0, and no data. `random` and `intact` are controls."""
    cluster = DevCluster(5)
    cluster.create_volume(size="32MiB")
    old_data = os.urandom(MIB) if variant == "random" else bytes(MIB)
    with cluster.connect_at_controller() as client:
        client.write(0, build_block("data", 0) + old_data[BLOCK_SIZE:])
    time.sleep(8)
    (table,) = cluster.nodes["node1"].data_directory.glob("*.table")
    old_page = read_file(table)[:BLOCK_SIZE]
    with cluster.connect_client("node1") as client:
        client.write(0, b"".join(build_block("new", index) for index in range(256)))
    time.sleep(8)
    cluster.stop_nodes("node1")
    cluster.kill_nodes("node2", "node3")
    assert any(old_page) and old_page != read_file(table)[:BLOCK_SIZE]
    if variant != "intact":
        overwrite_file(table, 0, old_page)
    cluster.start_nodes("node1")
    cluster.retry_cli("volume recover disk --yes")
    label = cluster.try_read_label("node1", timeout=10, index=1)
    check_promise(label in ("new", "EIO"), f"block 1 reads as {label}")
