"""An NBD_CMD_DISC behind blocked requests, and writes that precede a reservation."""

import contextlib
import socket
import time

from cases.clients.closing_clients import start_filled_cluster
from cases.clients.pending_disconnects import NEW_DATA, OLD_DATA
from harness.blocks import BLOCK_SIZE, MIB
from harness.nbd_client import (
    DISCONNECT,
    FLAG_NO_HOLE,
    READ,
    WRITE,
    WRITE_ZEROES,
    NbdClient,
)
from harness.processes import start_thread
from harness.verdicts import check_promise, register_case


@register_case("paused", "reading")
def writer_after_paused_unix_client(variant):
    """The role's holder sends reads and NBD_CMD_DISC. A client with another ID then writes."""
    cluster = start_filled_cluster()
    client = cluster.connect_client("node1", "disk@first")
    client.write_block(0)
    for index in range(32):
        client.send_request(READ, index * MIB, MIB)
    client.send_request(DISCONNECT)
    while variant == "reading" and client.reply_lengths:
        client.receive_reply()
    time.sleep(1)
    start_time = time.monotonic()
    outcome = cluster.try_write_block("node1", "disk@second")
    seconds = time.monotonic() - start_time
    check_promise(outcome == "done", f"{outcome=}, {seconds=:.1f}")


@register_case("busy", "idle")
def disconnect_beside_other_volume(variant):
    """As `disconnect_behind_full_queue`, after handshakes on another rate-limited volume."""
    cluster = start_filled_cluster()
    cluster.create_volume("other")
    cluster.run_cli("volume set other --bandwidth 1MiB")
    cluster.run_cli("volume set disk --iops 30")
    writer = NbdClient(cluster.get_tcp_address("node1"), "other", 120)

    def send_writes():
        with contextlib.suppress(OSError):
            writer.run_requests([(WRITE, it * MIB, b"w" * MIB) for it in range(64)])

    if variant == "busy":
        start_thread(send_writes)
    check_queued_disconnect(cluster, "other")


@register_case()
def disconnect_beyond_read_ahead():
    """A paused client of the same volume has a write of 32 MiB behind an unread reply."""
    cluster = start_filled_cluster()
    cluster.run_cli("volume set disk --iops 30")
    writer = NbdClient(cluster.get_tcp_address("node1"), "disk", 120)
    writer.send_request(READ, 0, 12 * MIB)

    def send_write():
        with contextlib.suppress(OSError):
            writer.send_request(WRITE, 0, b"w" * 32 * MIB)

    start_thread(send_write)
    for _ in range(40):
        time.sleep(0.05)
        cluster.connect_client().disconnect()
    check_queued_disconnect(cluster, "disk")


def check_queued_disconnect(cluster, handshake_volume):
    """Checks that a new connection waits for the write before a queued NBD_CMD_DISC."""
    client = cluster.connect_client()
    client.write_block(0)
    for index in range(450):
        client.send_request(READ, index * BLOCK_SIZE, 512)
    time.sleep(0.5)
    client.send_request(WRITE, 40 * MIB, OLD_DATA)
    client.send_request(DISCONNECT)
    for _ in range(4):
        time.sleep(0.05)
        cluster.connect_client("node1", handshake_volume).disconnect()
    other = cluster.connect_client()
    other.write(40 * MIB, NEW_DATA)
    while client.reply_lengths:
        assert not client.receive_reply().errno
    is_replaced = other.read(40 * MIB, BLOCK_SIZE) != NEW_DATA
    check_promise(not is_replaced, "the write before NBD_CMD_DISC replaced a newer one")


@register_case("6", "3")
def write_zeroes_beside_resuming_writers(writer_count):
    """Each writer has an older write behind an unread reply, and resumes during the WRITE_ZEROES."""
    cluster = start_filled_cluster()
    address = cluster.get_tcp_address("node1")
    writers = [NbdClient(address, "disk") for _ in range(int(writer_count))]
    client = NbdClient(address, "disk")
    for index, writer in enumerate(writers):
        writer.write_block(index)
        writer.send_request(READ, 0, MIB)
    time.sleep(0.5)
    for index, writer in enumerate(writers):
        offset = (13 + 8 * index) * MIB
        client.write(offset, OLD_DATA)
        writer.send_request(WRITE, offset, NEW_DATA)
    time.sleep(1)
    cluster.run_cli("volume set disk --bandwidth 8MiB")
    client.send_request(WRITE_ZEROES, 0, 64 * MIB, FLAG_NO_HOLE)
    for writer in writers:
        time.sleep(1)
        assert not writer.receive_reply().errno
    try:
        outcome = client.receive_reply().errno
    except ConnectionError as error:
        outcome = error
    check_promise(outcome == 0, f"WRITE_ZEROES gave {outcome=}")


@register_case("read", "unread", "closed")
def write_behind_truncated_reply(variant):
    """The client reads its truncated reply. Another then writes before the rate-limited write starts."""
    cluster = start_filled_cluster()
    address = cluster.get_tcp_address("node1")
    other, client = (NbdClient(address, "disk") for _ in range(2))
    client.send_request(READ, 0, 32 * MIB)
    time.sleep(1)
    cluster.run_cli("volume set disk --bandwidth 4MiB")
    client.send_request(READ, 0, 32 * MIB)
    client.send_request(WRITE, 40 * MIB, NEW_DATA * 2)
    client.send_request(DISCONNECT)
    client.socket.shutdown(socket.SHUT_WR)
    time.sleep(13)
    client.socket.settimeout(0.5)
    with contextlib.suppress(TimeoutError):
        while variant != "unread" and client.socket.recv(MIB):
            pass
    if variant == "closed":
        client.socket.close()
    other.write(40 * MIB, OLD_DATA)
    time.sleep(2)
    if variant == "closed":
        data = cluster.connect_client().read(40 * MIB, BLOCK_SIZE)
        check_promise(data == OLD_DATA, "a closed socket's write replaced a newer one")
        return
    client.socket.settimeout(30)
    with contextlib.suppress(ConnectionError):
        while client.socket.recv(MIB):
            pass
    data = cluster.connect_client().read(40 * MIB + BLOCK_SIZE, BLOCK_SIZE)
    check_promise(data == NEW_DATA, "the write before NBD_CMD_DISC did not take effect")
