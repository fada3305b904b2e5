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


@register_case("same_group", "other_group")
def disconnect_behind_full_queue(variant):
    """A write and NBD_CMD_DISC wait behind 400 rate-limited reads, and a new connection then writes.

    Within one group, only a client that closes its socket has its write ordered.
    """
    cluster = start_filled_cluster()
    cluster.run_cli("volume set disk --iops 30")
    address = cluster.nodes["node1"].nbd_socket
    if variant == "other_group":
        address = cluster.get_tcp_address("node1")
    client = NbdClient(address, "disk")
    client.write_block(0)
    for index in range(400):
        client.send_request(READ, index * BLOCK_SIZE, 512)
    time.sleep(0.5)
    client.send_request(WRITE, 40 * MIB, OLD_DATA * 2)
    client.send_request(DISCONNECT)
    if variant == "same_group":
        client.close()
    other = NbdClient(address, "disk")
    other.write(40 * MIB, NEW_DATA)
    with contextlib.suppress(OSError):
        while client.socket.recv(MIB):
            pass
    time.sleep(1)
    data = other.read(40 * MIB, 2 * BLOCK_SIZE)
    check_promise(
        data[:BLOCK_SIZE] == NEW_DATA,
        "the write before NBD_CMD_DISC replaced a newer one",
    )
    check_promise(
        variant == "other_group" or data[BLOCK_SIZE:] == OLD_DATA,
        "the write before the close did not take effect",
    )


@register_case("reading", "closing")
def writer_after_paused_unix_client(variant):
    """The holder's NBD_CMD_DISC is behind unread replies, and counts once it reads them or closes."""
    cluster = start_filled_cluster()
    client = cluster.connect_client("node1", "disk@first")
    client.write_block(0)
    for index in range(32):
        client.send_request(READ, index * MIB, MIB)
    client.send_request(DISCONNECT)
    rival = cluster.connect_client("node1", "disk@second")
    rival.send_request(WRITE, 0, NEW_DATA)
    time.sleep(2)
    if variant == "closing":
        client.close()
    while variant == "reading" and client.reply_lengths:
        reply = client.receive_reply()
        check_promise(not reply.errno, f"a read before NBD_CMD_DISC gave {reply.errno}")
    start_time = time.monotonic()
    error = rival.receive_reply().errno
    seconds = time.monotonic() - start_time
    check_promise(
        not error and seconds < 5,
        f"the waiting write gave {error=} after {seconds:.1f} s",
    )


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
def write_behind_unread_reply():
    """The write waits for the reply's memory, while another connection of its tag overwrites the block."""
    cluster = start_filled_cluster()
    client, other = (
        NbdClient(cluster.get_tcp_address("node1"), "disk+job") for _ in range(2)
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
    other, client = NbdClient((host, port), "disk+job"), nbd.NBD()
    client.connect_uri(f"nbd://{host}:{port}/disk+job")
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
