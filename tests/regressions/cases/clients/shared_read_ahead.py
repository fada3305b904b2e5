"""A busy writer leaves read-ahead for the other connections of its volume."""

import contextlib
import time

from cases.clients.closing_clients import start_filled_cluster
from cases.clients.queued_disconnects import check_queued_disconnect
from harness.blocks import MIB
from harness.nbd_client import WRITE, NbdClient
from harness.processes import start_thread
from harness.verdicts import register_case


@register_case("tcp", "unix")
def disconnect_beside_busy_writer(transport):
    """The writer has no unsent replies, and a third client keeps opening the volume."""
    cluster = start_filled_cluster()
    cluster.run_cli("volume set disk --iops 60")
    address = cluster.get_tcp_address("node1")
    if transport == "unix":
        address = cluster.nodes["node1"].nbd_socket
    writer = NbdClient(address, "disk", 120)

    def send_writes():
        with contextlib.suppress(OSError):
            writer.run_requests([(WRITE, MIB, b"w" * MIB)] * 3000)

    def open_connections():
        with contextlib.suppress(OSError):
            for _ in range(600):
                time.sleep(0.005)
                cluster.connect_client().disconnect()

    start_thread(send_writes)
    start_thread(open_connections)
    time.sleep(1)
    check_queued_disconnect(cluster, "disk")
