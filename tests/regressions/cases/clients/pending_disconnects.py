"""Requests before NBD_CMD_DISC of a client that has not closed its socket."""

import contextlib
import socket
import time

import nbd
from cases.clients.closing_clients import start_filled_cluster
from harness.blocks import BLOCK_SIZE, MIB
from harness.nbd_client import DISCONNECT, READ, WRITE, NbdClient
from harness.verdicts import check_promise, register_case

OLD_DATA, NEW_DATA = b"o" * BLOCK_SIZE, b"n" * BLOCK_SIZE


@register_case()
def disconnect_behind_full_queue():
    """The unread replies fit in the socket's buffer, and the client does not half-close."""
    cluster = start_filled_cluster()
    cluster.run_cli("volume set disk --iops 30")
    client = cluster.connect_client()
    client.write_block(0)
    for index in range(400):
        client.send_request(READ, index * BLOCK_SIZE, 512)
    time.sleep(0.5)
    client.send_request(WRITE, 40 * MIB, OLD_DATA)
    client.send_request(DISCONNECT)
    time.sleep(0.5)
    assert client.socket.recv(1, socket.MSG_PEEK)
    other = cluster.connect_client()
    other.write(40 * MIB, NEW_DATA)
    while client.reply_lengths:
        assert not client.receive_reply().errno
    is_replaced = other.read(40 * MIB, BLOCK_SIZE) != NEW_DATA
    check_promise(not is_replaced, "the write before NBD_CMD_DISC replaced a newer one")


@register_case()
def replies_of_paused_unix_reader():
    """The client has only reads, and pauses for 14 s after another client's handshake."""
    cluster = start_filled_cluster()
    client = cluster.connect_client()
    for index in range(32):
        client.send_request(READ, index * MIB, MIB)
    client.send_request(DISCONNECT)
    time.sleep(1)
    assert cluster.try_read_label("node1") != "timeout"
    time.sleep(14)
    with contextlib.suppress(ConnectionError):
        while client.reply_lengths:
            assert not client.receive_reply().errno
    missing_count = len(client.reply_lengths)
    check_promise(not missing_count, f"{missing_count=}")


@register_case()
def write_behind_discarded_reply():
    """The write waits for the reply's memory, and conflicts with one after the node's last send."""
    cluster = start_filled_cluster()
    client, other = (
        NbdClient(cluster.get_tcp_address("node1"), "disk") for _ in range(2)
    )
    client.send_request(READ, 0, 32 * MIB)
    time.sleep(1)
    other.write(40 * MIB, OLD_DATA)
    client.send_request(WRITE, 40 * MIB, NEW_DATA)
    client.send_request(DISCONNECT)
    client.socket.shutdown(socket.SHUT_WR)
    time.sleep(14)
    with contextlib.suppress(ConnectionError):
        while client.socket.recv(MIB):
            pass
    is_written = cluster.connect_client().read(40 * MIB, BLOCK_SIZE) == NEW_DATA
    check_promise(is_written, "the write before NBD_CMD_DISC did not take effect")


@register_case()
def write_of_paused_libnbd_client():
    """libnbd half-closes its TCP socket after NBD_CMD_DISC, and pauses for 14 s."""
    cluster = start_filled_cluster()
    host, port = cluster.get_tcp_address("node1")
    other, client = NbdClient((host, port), "disk"), nbd.NBD()
    client.connect_uri(f"nbd://{host}:{port}/disk")
    other.write(40 * MIB, OLD_DATA)
    buffers = nbd.Buffer(8 * MIB), nbd.Buffer.from_bytearray(bytearray(NEW_DATA))
    client.aio_pread(buffers[0], 0)
    time.sleep(0.5)
    client.aio_pwrite(buffers[1], 40 * MIB)
    client.aio_disconnect()
    time.sleep(14)
    with contextlib.suppress(nbd.Error):
        while client.aio_in_flight():
            client.poll(1000)
    is_written = cluster.connect_client().read(40 * MIB, BLOCK_SIZE) == NEW_DATA
    check_promise(is_written, "the write before NBD_CMD_DISC did not take effect")
