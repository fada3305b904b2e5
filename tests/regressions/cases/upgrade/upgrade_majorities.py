"""After an upgrade, a majority of intact replicas serves without an operator."""

import os
import time

from harness.blocks import BLOCK_SIZE
from harness.deployment import Deployment
from harness.nbd_client import WRITE
from harness.processes import get_program
from harness.verdicts import check_promise, register_case


def build_payload(content):
    """`content` is "zeroes", or "random" for the control."""
    return bytes(BLOCK_SIZE) if content == "zeroes" else os.urandom(BLOCK_SIZE)


def check_upgraded_majority(cluster, *names):
    cluster.program = get_program()
    cluster.start_nodes(*names)
    outcome = cluster.try_write_block("node1", timeout=15, index=1)
    check_promise(outcome == "done", f"with {names} up, a write gave {outcome!r}")


@register_case("zeroes", "random")
def acknowledged_write_and_one_lost_host(content):
    """node1 and node2 acknowledge a write under 0.1.0 and crash. node2 never returns."""
    cluster = Deployment(program="QVOL_OLD")
    cluster.create_volume(size="64MiB")
    client = cluster.connect_at_controller()
    client.write(0, b"old".ljust(BLOCK_SIZE, b"o"))
    cluster.stop_nodes("node3")
    time.sleep(2)
    client.write(0, build_payload(content))
    cluster.kill_nodes("node1", "node2")
    check_upgraded_majority(cluster, "node1", "node3")


@register_case("zeroes", "random")
def clean_stop_beside_dead_host(content):
    """node3 is dead. The operator stops node2 and then node1 with SIGTERM, while a guest writes."""
    cluster = Deployment(program="QVOL_OLD")
    cluster.create_volume(size="64MiB")
    client = cluster.connect_at_controller()
    client.write(0, b"old".ljust(BLOCK_SIZE, b"o"))
    cluster.kill_nodes("node3")
    time.sleep(2)
    cluster.stop_nodes("node2")
    client.send_request(WRITE, 0, build_payload(content))
    time.sleep(0.1)
    cluster.stop_nodes("node1")
    check_upgraded_majority(cluster, "node1", "node2")


@register_case("stop", "kill")
def upgrade_in_place_causes_no_doubt(action):
    """All nodes of 0.1.0 end with a write in their WALs, and start on the same directories."""
    cluster = Deployment(program="QVOL_OLD")
    cluster.create_volume(size="64MiB")
    cluster.write_block("node1", "old")
    end_nodes = cluster.stop_nodes if action == "stop" else cluster.kill_nodes
    end_nodes(*cluster.nodes)
    cluster.program = get_program()
    cluster.start_nodes(*cluster.nodes)
    label = cluster.try_read_label("node1")
    doubts = list(cluster.search_logs("stops voting|replica is damaged"))
    check_promise(
        label == "old" and not doubts,
        f"a read gave {label!r}, and the logs have {doubts}",
    )


@register_case()
def colliding_write_and_one_lost_host():
    """node1 and node2 acknowledge a block with the CRC32C of zeroes under 0.1.0 and crash.

    node1 cannot tell that from a torn write, so the volume waits for node2.
    """
    cluster = Deployment(program="QVOL_OLD")
    cluster.create_volume(size="64MiB")
    client = cluster.connect_at_controller()
    client.write_block(0, "old")
    cluster.stop_nodes("node3")
    time.sleep(2)
    client.write_block(0, "new")
    cluster.kill_nodes("node1", "node2")
    cluster.program = get_program()
    cluster.start_nodes("node1", "node3")
    label = cluster.try_read_label("node1", timeout=10)
    check_promise(label in ("new", "timeout"), f"without node2, a read gave {label!r}")
    check_upgraded_majority(cluster, "node2")
    label = cluster.try_read_label("node1")
    check_promise(label == "new", f"with node2, a read gave {label!r}")
