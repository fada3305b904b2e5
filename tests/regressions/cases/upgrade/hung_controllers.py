"""Damaged blocks of 0.1.0 that a resync has copied are repaired, although its controller hangs."""

import os
import signal
import time

from harness.blocks import BLOCK_SIZE, build_block, overwrite_file
from harness.dev_cluster import DevCluster
from harness.processes import get_program, read_log
from harness.verdicts import (
    check_promise,
    log_message,
    register_case,
    require_condition,
    wait_until,
)


@register_case("paused", "unpaused")
def controller_hangs_during_copy(variant):
    """node1 and node2 have zeroed different blocks. node3 copies them, and its reports reach a hung controller.

    Before that, its peers pause during the copy, except in the control `unpaused`.
    """
    rates = {f"node3.resync_{bound}_rate": "8MiB" for bound in ("min", "max")}
    cluster = DevCluster(4, rates, program="QVOL_OLD")
    cluster.create_volume(size="64MiB")
    indexes = range(0, 24 * 128, 128)
    zeroed_indexes = {"node1": indexes[::2], "node2": indexes[1::2]}
    with cluster.connect_at_controller() as client:
        cluster.stop_nodes("node3")
        for index in indexes:
            data = build_block("data", index) + os.urandom(127 * BLOCK_SIZE)
            client.write(index * BLOCK_SIZE, data)
    locations = [
        cluster.find_block(name, index=index)
        for name, host_indexes in zeroed_indexes.items()
        for index in host_indexes
    ]
    time.sleep(2)
    cluster.stop_nodes(*cluster.nodes)
    for path, offset in locations:
        overwrite_file(path, offset, bytes(BLOCK_SIZE))
    cluster.program = get_program()
    cluster.start_nodes("node4", "node1", "node2")
    guest = cluster.connect_client("node4")

    def write_and_check_controller():
        guest.write_block(5000)
        return "controller on node4" in read_log("node4")

    require_condition(write_and_check_controller, 30, "a controller on node4")
    cluster.start_nodes("node3")
    time.sleep(0.3)
    if variant == "paused":
        cluster.signal_nodes(signal.SIGSTOP, "node1", "node2", "node4")
        time.sleep(3.2)
        cluster.signal_nodes(signal.SIGCONT, "node1", "node2", "node4")
    cluster.signal_nodes(signal.SIGSTOP, "node4")
    require_condition(
        lambda: "resync finished" in read_log("node3"), 90, "the resync of node3"
    )
    with cluster.connect_client("node3") as client:
        labels = {client.read_label(index) for index in indexes[:4]}
    check_promise(labels == {"data"}, f"right after the resync, reads gave {labels}")
    check_promise(
        wait_until(lambda: not cluster.query_json("status", "node3")["imports"], 60),
        "some blocks are not imported or not confirmed",
    )
    log_message(cluster.search_logs("resync|repairing"))
    for name, other in [("node1", "node2"), ("node2", "node1")]:
        cluster.kill_nodes(other)
        with cluster.connect_client("node3") as client:
            labels = [client.read_label(index) for index in zeroed_indexes[name]]
        check_promise(set(labels) == {"data"}, f"without {other}, reads gave {labels}")
        cluster.start_nodes(other)
