"""A resync compares a damaged block of 0.1.0 with a voter that returned long before."""

import collections
import os
import time

from harness.blocks import BLOCK_SIZE, MIB, build_block, overwrite_file
from harness.dev_cluster import DevCluster
from harness.processes import get_program, read_log
from harness.verdicts import (
    check_promise,
    log_message,
    register_case,
    require_condition,
)

MIB_COUNT = 40


@register_case("stale", "complete", "zeroes_throughout")
def voter_returns_between_unconfirmed_blocks(variant):
    """node3 copies from node1, which has zeroed the last block. node2 returns over 30 s before that block.

    Only the first MiB has blocks of zeroes, except in the control `zeroes_throughout`.
    With `complete`, node2 has missed no write.
    """
    rates = {
        f"{name}.resync_{bound}_rate": rate
        for name, rate in [("node2", "256KiB"), ("node3", "1MiB")]
        for bound in ("min", "max")
    }
    cluster = DevCluster(3, rates, program="QVOL_OLD")
    cluster.create_volume(size="128MiB")
    last_index = MIB_COUNT * MIB // BLOCK_SIZE
    mixed_data = (bytes(BLOCK_SIZE) + os.urandom(7 * BLOCK_SIZE)) * 32
    with cluster.connect_at_controller() as client:
        cluster.stop_nodes("node3")
        for index in range(MIB_COUNT):
            has_zeroes = index == 0 or variant == "zeroes_throughout"
            client.write(index * MIB, mixed_data if has_zeroes else os.urandom(MIB))
        client.write(last_index * BLOCK_SIZE, build_block("data", last_index))
    path, offset = cluster.find_block("node1", index=last_index)
    time.sleep(2)
    cluster.stop_nodes(*cluster.nodes)
    overwrite_file(path, offset, bytes(BLOCK_SIZE))
    cluster.program = get_program()
    cluster.start_nodes("node1", "node3")
    with cluster.connect_client("node1") as client:
        for index in range(64, 64 if variant == "complete" else 96):
            client.write(index * MIB, os.urandom(MIB // 2))
    time.sleep(6)
    cluster.start_nodes("node2")
    require_condition(
        lambda: "resync finished" in read_log("node3"), 90, "the resync of node3"
    )
    time.sleep(1)
    log_message(cluster.search_logs("resync"))
    cluster.try_cli("volume show disk")
    cluster.kill_nodes("node2")
    client = cluster.connect_client("node3")
    labels = collections.Counter(client.read_label(last_index) for _ in range(20))
    check_promise(set(labels) == {"data"}, f"20 reads gave {labels}")
