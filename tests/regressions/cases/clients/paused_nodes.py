"""A node's pauses close no connection of a TCP client that is still there."""

import signal
import time

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import WRITE, NbdClient
from harness.verdicts import check_promise, register_case


@register_case("paused", "unlimited")
def large_overwrite_from_second_connection(variant):
    """The client overwrites what its other connection wrote. A rate limit lengthens the request, unless `unlimited`."""
    cluster = DevCluster(3)
    cluster.create_volume()
    first, second = (
        NbdClient(cluster.get_tcp_address("node1"), "disk+job", 60) for _ in range(2)
    )
    first.write_block(20000)
    second.write_block(20001)
    cluster.wait_until_healthy(controller="node1")
    first.write(0, b"a" * 32 * MIB)
    if variant != "unlimited":
        cluster.run_cli("volume set disk --bandwidth 20MiB")
    second.send_request(WRITE, 0, b"b" * 32 * MIB)
    for _ in range(6):
        time.sleep(0.04 if variant == "unlimited" else 0.1)
        cluster.signal_nodes(signal.SIGSTOP, "node1")
        time.sleep(3)
        cluster.signal_nodes(signal.SIGCONT, "node1")
    try:
        outcome = second.receive_reply().errno
    except ConnectionError as error:
        outcome = error
    check_promise(
        outcome == 0, f"the write gave {outcome!r}: {cluster.search_logs('replaced')}"
    )
