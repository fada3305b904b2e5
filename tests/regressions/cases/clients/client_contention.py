"""Guests and tools beside other clients of their volume or node."""

import os
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import DISCONNECT, READ, WRITE, NbdClient
from harness.processes import get_resident_mib, start_process
from harness.qemu import QemuIo, is_successful
from harness.verdicts import check_promise, register_case


def start_fio(uri, job_count, block_size, mode="read", options=("--thread",)):
    return start_process(
        *["fio", "--name=load", "--ioengine=nbd", "--time_based", "--runtime=90"],
        *[f"--numjobs={job_count}", f"--bs={block_size}", f"--rw={mode}"],
        *[f"--uri={uri}", *options],
        log_name="fio",
    )


def start_limited_guest(export_name="disk@guest"):
    cluster = DevCluster()
    cluster.create_volume(size="64MiB")
    cluster.fill_volume("node1", 64)
    cluster.run_cli("volume set disk --bandwidth 100MiB")
    guest = cluster.connect_client("node1", export_name, 60)
    guest.write_block(0)
    return cluster, guest


def check_batch_latency(guest, requests):
    time.sleep(8)
    start_time = time.monotonic()
    future = ThreadPoolExecutor().submit(guest.complete_requests, requests)
    try:
        future.result(45)
    except TimeoutError:
        check_promise(False, f"{len(requests)} requests did not end within 45 s")
    seconds = time.monotonic() - start_time
    check_promise(seconds < 30, f"{len(requests)} requests took {seconds:.1f} s")


@register_case("node1x8x32M", "node1x80x4M", "node1x8x32M_same_id")
def guest_beside_waiting_rival(variant):
    """fio writes to a guest's volume, which has no rate limit."""
    load, _, has_same_id = variant.partition("_")
    node, job_count, block_size = load.split("x")
    cluster = DevCluster()
    cluster.create_volume()
    arguments = cluster.get_qemu_arguments("--node node1")
    guest_export_name = re.findall(r"disk:\w+@[\w-]+", str(arguments))[0]
    export_name = guest_export_name if has_same_id else "disk"
    guest = QemuIo(arguments)
    assert is_successful(guest.run_io("write 0 64k"))
    start_fio(cluster.get_uri(node, export_name), job_count, block_size, "write")
    time.sleep(3)
    start_time = time.monotonic()
    output = guest.run_io("read 0 64k", 45)
    seconds = time.monotonic() - start_time
    check_promise(
        is_successful(output) and seconds < 10,
        f"the writer's read of 64 KiB gave {output!r} after {seconds:.1f} s",
    )


@register_case("32x2", "32x2_plain", "2x2_plain")
def large_read_beside_busy_volumes(variant):
    """`variant` has the guest's read in MiB, and the count of other volumes that hold 40 MiB."""
    sizes, _, is_plain = variant.partition("_")
    read_mib, volume_count = map(int, sizes.split("x"))
    cluster, guest = start_limited_guest("disk" if is_plain else "disk@guest")
    for name in (f"other{index}" for index in range(volume_count)):
        cluster.create_volume(name, size="64MiB")
        cluster.run_cli(f"volume set {name} --bandwidth 20MiB")
        start_fio(cluster.get_uri("node1", name), 10, "4M")
    start_fio(cluster.get_uri("node1"), 80, "1M")
    if read_mib < 32:
        start_fio(cluster.get_uri("node1"), 1, "32M")
    check_batch_latency(guest, [(READ, 0, read_mib * MIB)])


@register_case()
def reads_beside_readers_of_two_sizes():
    """The guest's reads of 512 KiB are smaller than those that use up the memory."""
    cluster, guest = start_limited_guest()
    start_fio(cluster.get_uri("node1"), 64, "4M")
    start_fio(cluster.get_uri("node1"), 64, "128k")
    check_batch_latency(guest, [(READ, index * MIB, MIB // 2) for index in range(64)])


@register_case("running", "paused")
def plain_write_beside_many_readers(variant):
    """A writer without an ID shares its request memory with the readers."""
    cluster, guest = start_limited_guest("disk")
    fio = start_fio(cluster.get_uri("node1"), 48, "4M")
    if variant == "paused":
        time.sleep(5)
        fio.send_signal(signal.SIGSTOP)
    check_batch_latency(guest, [(WRITE, 0, os.urandom(8 * MIB))])


@register_case("processes", "threads")
def writes_beside_readers_on_other_node(variant):
    """64 fio jobs read 64 KiB at a time through node2. `threads` is the control."""
    cluster, guest = start_limited_guest()
    cluster.run_cli("volume set disk --bandwidth 25MiB")
    options = ["--thread"] * (variant == "threads")
    start_fio(cluster.get_uri("node2"), 64, "64k", options=options)
    data = os.urandom(MIB)
    check_batch_latency(guest, [(WRITE, index * MIB, data) for index in range(16)])


@register_case()
def memory_of_replies_after_disconnect():
    """40 clients each request 32 MiB, send NBD_CMD_DISC, and have not yet read the reply."""
    cluster = DevCluster()
    cluster.create_volume(size="32MiB")
    cluster.fill_volume("node1", 32)
    pid = cluster.nodes["node1"].pid
    initial_mib, samples = get_resident_mib(pid), []
    clients = [cluster.connect_client() for _ in range(40)]
    for client in clients:
        client.send_request(READ, 0, 32 * MIB)
        client.send_request(DISCONNECT)
    for _ in range(16):
        time.sleep(0.5)
        samples.append(get_resident_mib(pid) - initial_mib)
    check_promise(max(samples) < 512, f"the node's RSS grew by {max(samples)} MiB")


@register_case()
def slow_reader_after_disconnect():
    """The client reads its replies at 1 MiB/s. The last one is that of a write."""
    cluster = DevCluster()
    cluster.create_volume(size="32MiB")
    cluster.fill_volume("node1", 32)
    client = cluster.connect_client()
    for index in range(15):
        client.send_request(READ, index * MIB, MIB)
    time.sleep(0.5)
    client.send_request(WRITE, 20 * MIB, b"w" * 4096)
    client.send_request(DISCONNECT)
    try:
        while client.reply_lengths:
            assert not client.receive_reply().errno
            time.sleep(1)
    except ConnectionError:
        missing_count = len(client.reply_lengths)
        check_promise(False, f"the node closed the connection, with {missing_count=}")


@register_case("disconnect", "overwrite")
def handshake_beside_paused_tcp_client(variant):
    """The client stops reading after a read, a write and NBD_CMD_DISC. Its kernel answers."""
    cluster = DevCluster()
    cluster.create_volume(size="32MiB")
    cluster.fill_volume("node1", 32)
    client = NbdClient(cluster.get_tcp_address("node1"), "disk+job")
    client.write_block(0)
    client.send_request(READ, 0, 4 * MIB)
    assert cluster.try_read_label("node1") == "data"
    if variant == "overwrite":
        other = NbdClient(cluster.get_tcp_address("node1"), "disk+job")
        other.complete_requests([(WRITE, 20 * MIB, b"o" * 4096)])
    client.send_request(WRITE, 20 * MIB, b"w" * 4096)
    client.send_request(DISCONNECT)
    time.sleep(1)
    outcome = cluster.try_read_label("node1", timeout=45)
    check_promise(outcome == "data", f"a new client's read gave {outcome!r}")
    while client.reply_lengths:
        check_promise(
            not client.receive_reply().errno, "a request failed after the pause"
        )
