"""A temporary write outage of two disks costs no replica of a volume that nobody writes."""

import contextlib
import time

from harness.blocks import BLOCK_SIZE, MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import READ
from harness.processes import run_command
from harness.verdicts import check_promise, register_case


def start_write_outage(idle_seconds):
    """Returns the cluster, its guest, and the immutable files of node1 and node2."""
    failing_hosts = ["node1", "node2"]
    cluster = DevCluster(3, disk={"size": 400 * MIB}, disk_nodes=failing_hosts)
    cluster.create_volume(size="16MiB")
    guest = cluster.connect_at_controller("node3", "disk@guest")
    guest.write_block(0)
    time.sleep(idle_seconds)
    paths = cluster.list_files(*failing_hosts)
    run_command("chattr", "+i", *paths)
    return cluster, guest, paths


@register_case("reader", "disconnecting_guest", "idle_guest")
def write_outage_of_unwritten_volume(variant):
    """Writes on node1 and node2 fail for 20 s. `disk` has no write, takeover or checkpoint."""
    cluster, guest, paths = start_write_outage(idle_seconds=10)
    deadline = time.monotonic() + 20
    if variant == "reader":
        # The handshake waits for the reader's record, which no majority can write.
        with (
            contextlib.suppress(TimeoutError),
            cluster.connect_client("node3", timeout=5) as reader,
        ):
            for _ in range(10):
                reader.try_request(READ, 0, BLOCK_SIZE)
                time.sleep(0.2)
    elif variant == "disconnecting_guest":
        guest.disconnect()
    time.sleep(max(0, deadline - time.monotonic()))
    run_command("chattr", "-i", *paths)
    time.sleep(5)
    label = cluster.try_read_label("node3", timeout=15)
    cluster.try_cli("status")
    check_promise(label == "data", f"5 s after the outage, a read gave {label!r}")


@register_case()
def handshake_during_write_outage():
    """Writes on node1 and node2 fail. A new reader needs none."""
    cluster, _guest, paths = start_write_outage(idle_seconds=4)
    label = cluster.try_read_label("node3", timeout=10)
    run_command("chattr", "-i", *paths)
    check_promise(label == "data", f"during the outage, a new reader got {label!r}")
