"""Other clients of a node neither starve a guest nor exhaust the node's memory."""

import contextlib
import itertools
import os
import shlex
import time
from concurrent.futures import ThreadPoolExecutor

from harness.blocks import BLOCK_SIZE, KIB, MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import READ, WRITE, NbdClient
from harness.processes import get_resident_mib, run_command, start_process, start_thread
from harness.qemu import Qemu, is_successful
from harness.verdicts import BugShown, check_promise, register_case


@register_case(core_count=2)
def stalled_volumes():
    """64 volumes lose their majority while fio reads 4 MiB of each through the guest's node."""
    cluster = DevCluster(5)
    cluster.create_volume()
    command = shlex.split(
        "fio --ioengine=nbd --thread --bs=4M --rw=read --rate_iops=1 --time_based --runtime=120"
    )
    for index in range(64):
        cluster.create_volume(f"other{index}", ["node3", "node4", "node5"])
        command += [
            f"--name=other{index}",
            f"--uri={cluster.get_uri('node1', f'other{index}')}",
        ]
    guest = Qemu(cluster.get_qemu_arguments("--node node1"))
    start_process(*command, log_name="fio")
    time.sleep(10)
    guest.complete_io("aio_write 0 4M")
    cluster.kill_nodes("node4", "node5")
    time.sleep(5)
    output = guest.run_io("aio_write 0 4M")
    check_promise(
        is_successful(output), f"a write to the healthy volume gave {output!r}"
    )


@register_case()
def backup_under_bandwidth_limit():
    """The documented latency, the guest's backlog divided by the limit, is 0.25 s."""
    cluster = DevCluster()
    cluster.create_volume(size="128MiB")
    cluster.fill_volume("node1", 128)
    cluster.run_cli("volume set disk --bandwidth 1MiB")
    start_process("nbdcopy", cluster.get_uri("node1"), "null:")
    time.sleep(3)
    command = shlex.split("qemu-img bench -c 64 -d 64 -s 4k -S 1M --image-opts")
    result = run_command(
        *command, cluster.get_qemu_arguments("--node node1")[1], check=False, timeout=30
    )
    check_promise(
        result.returncode is not None,
        f"64 reads of 4 KiB have returncode={result.returncode} after at most 30 s",
    )
    assert result.returncode == 0, result.text


@register_case()
def role_changes_under_rate_limit():
    """A reader keeps 40 reads outstanding at 20 IOPS, beside a fence and one short writer a second."""
    cluster = DevCluster()
    cluster.create_volume()
    reader = cluster.connect_client("node1", "disk@reader", 35)
    with contextlib.closing(cluster.connect_client("node1", "disk@old")) as old_writer:
        old_writer.write_block(0)
    time.sleep(1)
    cluster.run_cli("volume handover disk")
    cluster.run_cli("volume set disk --iops 20")

    def run_writers():
        while True:
            time.sleep(1)
            run_command(
                "qemu-io", "-f", "raw", cluster.get_uri("node1"), "-c", "write 0 4k"
            )

    thread, deadline = start_thread(run_writers), time.monotonic() + 35
    requests = itertools.takewhile(
        lambda _: time.monotonic() < deadline, itertools.repeat((READ, 0, BLOCK_SIZE))
    )
    try:
        reader.complete_requests(requests, 40)
    except TimeoutError as error:
        raise BugShown("the reader got no reply for 35 s") from error
    assert thread.is_alive(), "a writer failed"


def send_burst(client, requests):
    client.socket.sendall(
        b"".join(client.encode_request(*request) for request in requests)
    )


def receive_burst(client):
    while client.reply_lengths:
        assert client.receive_reply().errno == 0


@register_case(core_count=3)
def memory_of_idle_connections():
    """Each of 3,000 connections reads one burst of 31 times 28 KiB, and stays idle."""
    cluster = DevCluster()
    cluster.create_volume()
    writer = cluster.connect_at_controller()
    writer.write(0, os.urandom(4 * MIB))
    clients = list(
        ThreadPoolExecutor(100).map(
            lambda _: cluster.connect_client(timeout=120), range(3000)
        )
    )
    for client in clients:
        send_burst(client, [(READ, index * 28 * KIB, 28 * KIB) for index in range(31)])
        receive_burst(client)
    time.sleep(40)
    resident_mib = get_resident_mib(cluster.nodes["node1"].pid)
    check_promise(
        resident_mib <= 1024,
        f"{resident_mib} MiB are resident after 40 s without a request",
    )


@register_case(core_count=3)
def memory_of_input_buffers():
    """Each of 4,000 connections sends 32 writes of 4 KiB. Requests may hold 256 MiB."""
    cluster = DevCluster()
    export = f"disk:{cluster.create_volume()}"
    path, process = cluster.start_frontend("attach")
    clients = list(
        ThreadPoolExecutor(200).map(lambda _: NbdClient(path, export, 120), range(4000))
    )
    initial_mib, data = get_resident_mib(process.pid), b"w" * BLOCK_SIZE
    for number, client in enumerate(clients):
        send_burst(
            client,
            [
                (WRITE, (number * 32 + index) % 8192 * BLOCK_SIZE, data)
                for index in range(32)
            ],
        )
    for client in clients:
        receive_burst(client)
    growth_mib = get_resident_mib(process.pid) - initial_mib
    check_promise(
        growth_mib <= 300,
        f"the frontend grew from {initial_mib} MiB by {growth_mib} MiB",
    )
