"""Clients that read their replies after NBD_CMD_DISC."""

import socket
import time

from cases.clients.client_contention import start_fio
from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import DISCONNECT, READ, WRITE, NbdClient
from harness.verdicts import check_promise, register_case


def start_filled_cluster():
    cluster = DevCluster()
    cluster.create_volume(size="64MiB")
    cluster.fill_volume("node1", 64)
    return cluster


@register_case("unix_write_shutdown", "tcp_write_shutdown")
def slow_reader_after_half_close(variant):
    """The client reads 2 MiB/s. As libnbd does, it shuts down its sending side after NBD_CMD_DISC."""
    transport, last_command, close_kind = variant.split("_")
    cluster = start_filled_cluster()
    if transport == "tcp":
        client = NbdClient(cluster.get_tcp_address("node1"), "disk")
    else:
        client = cluster.connect_client()
    for index in range(48):
        client.send_request(READ, index * MIB, MIB)
    if last_command == "write":
        client.send_request(WRITE, 60 * MIB, b"w" * 4096)
    client.send_request(DISCONNECT)
    if close_kind == "shutdown":
        client.socket.shutdown(socket.SHUT_WR)
    try:
        while client.reply_lengths:
            assert not client.receive_reply().errno
            time.sleep(0.5)
    except ConnectionError:
        missing_count = len(client.reply_lengths)
        is_written = cluster.connect_client().read(60 * MIB, 4096) == b"w" * 4096
        check_promise(
            False, f"the node closed the connection: {missing_count=}, {is_written=}"
        )


@register_case("disconnect")
def large_reply_beside_many_readers(variant):
    """The client reads a reply of 32 MiB at 4 MiB/s, beside 48 readers of 4 MiB."""
    cluster = start_filled_cluster()
    cluster.run_cli("volume set disk --bandwidth 100MiB")
    client = cluster.connect_client()
    client.send_request(READ, 0, 32 * MIB)
    if variant == "disconnect":
        client.send_request(DISCONNECT)
    client.receive_bytes(16)
    start_fio(cluster.get_uri("node1"), 48, "4M")
    for received_mib in range(32):
        try:
            client.receive_bytes(MIB)
        except ConnectionError:
            check_promise(False, f"the node closed the connection: {received_mib=}")
        time.sleep(0.25)


@register_case("2x4", "1x32")
def read_after_paused_client_closes(variant):
    """`variant` has the count and the KiB of the writes that wait for an unread reply's memory.

    No handshake waits for the open socket. The first one after its close waits for the writes.
    """
    write_count, write_kib = map(int, variant.split("x"))
    cluster = start_filled_cluster()
    client = cluster.connect_client()
    client.write_block(0)
    client.send_request(READ, 0, 32 * MIB)
    time.sleep(1)
    offsets = [(40 + index) * MIB for index in range(write_count)]
    for offset in offsets:
        client.send_request(WRITE, offset, b"w" * (write_kib << 10))
    client.send_request(DISCONNECT)
    time.sleep(1)
    outcome = cluster.try_read_label("node1", timeout=8)
    check_promise(outcome == "data", f"a read beside the open socket gave {outcome!r}")
    client.close()
    other = cluster.connect_client()
    written_count = sum(other.read(it, 4096) == b"w" * 4096 for it in offsets)
    check_promise(written_count == write_count, f"{written_count=}")
