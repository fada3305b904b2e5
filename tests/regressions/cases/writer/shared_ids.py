"""Readers with `NAME@ID`, or at a writer's address. Several processes can have such an identity."""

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


@register_case("unix.id", "tcp.id", "tcp.plain")
def handover_after_reader_with_disconnected_writers_name(variant):
    """The idle writer has not reconnected since the restart of its node."""
    transport, name_kind = variant.split(".")
    export = "disk@job" if name_kind == "id" else "disk"
    cluster = start_cluster()
    address = cluster.nodes["node4"].nbd_socket
    if transport == "tcp":
        address = cluster.get_tcp_address("node4")
    writer = NbdClient(address, export)
    writer.write_block(0, "old")
    cluster.restart_nodes("node4")
    with NbdClient(address, export) as reader:
        assert reader.read_label(0) == "old"
    time.sleep(1)
    cluster.run_cli("volume handover disk")
    cluster.write_block("node2", "new", "disk@successor")
    outcome = NbdClient(address, export).try_write_block(0, "old")
    label = cluster.try_read_label("node2")
    check_promise(
        (outcome, label) == ("EPERM", "new"),
        f"the former writer's write gave {outcome}, {label=}",
    )


@register_case("32", "33")
def delete_after_readers_have_left(reader_count):
    cluster = start_cluster()
    readers = [
        cluster.connect_client("node1", f"disk@reader{index}")
        for index in range(int(reader_count))
    ]
    for reader in readers:
        reader.disconnect()
    time.sleep(3)
    result = cluster.try_cli("volume delete disk")
    check_promise(result.returncode == 0, f"an unforced delete says {result.text!r}")
