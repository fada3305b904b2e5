"""Several processes with one `NAME@ID`, which the server cannot tell apart."""

import time

from harness.guests import TRANSPORTS, start_cluster
from harness.nbd_client import NbdClient
from harness.verdicts import check_promise, register_case


@register_case(*TRANSPORTS)
def handover_after_reader_with_writers_id(transport):
    """A reader such as `qemu-img info` has used the export name of the connected writer."""
    cluster = start_cluster()
    address = cluster.nodes["node1"].nbd_socket
    if transport == "tcp":
        address = cluster.get_tcp_address("node1")
    writer = NbdClient(address, "disk@job")
    writer.write_block(0, "old")
    with NbdClient(address, "disk@job") as reader:
        assert reader.read_label(0) == "old"
    time.sleep(1)
    cluster.run_cli("volume handover disk")
    cluster.write_block("node2", "new", "disk@successor")
    outcome = NbdClient(address, "disk@job").try_write_block(0, "old")
    label = cluster.try_read_label("node2")
    check_promise(
        (outcome, label) == ("EPERM", "new"),
        f"the former writer's write gave {outcome}, {label=}",
    )
