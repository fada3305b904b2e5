"""A torn checkpoint is recognized, although all guest blocks have the same CRC32C."""

import itertools
import multiprocessing
import random
import signal
import threading
import time

from harness.blocks import BLOCK_SIZE, build_block, build_blocks, count_wrong_blocks
from harness.dev_cluster import DevCluster
from harness.disks import VOLATILE_DISK
from harness.nbd_client import WRITE
from harness.processes import start_thread
from harness.verdicts import Skipped, check_promise, register_case, wait_until

REQUEST_BLOCK_COUNT = 15
INDEXES = range(REQUEST_BLOCK_COUNT * 500)


def write_volume(cluster, volume, label, barrier):
    requests = [
        (
            WRITE,
            first * BLOCK_SIZE,
            build_blocks(label, range(first, first + REQUEST_BLOCK_COUNT)),
        )
        for first in INDEXES[::REQUEST_BLOCK_COUNT]
    ]
    with cluster.connect_client("node2", volume) as client:
        barrier.wait()
        client.complete_requests(reversed(requests))


@register_case("sigterm", "random_time", "sigkill", core_count=4, needs_disk=True)
def signal_during_checkpoint(variant):
    """Four guests write 60 KiB at depth 64. node1 gets a signal when its checkpoint changes."""
    wal_size = "256MiB" if variant == "random_time" else "32MiB"
    cluster = DevCluster(3, {"wal_size": wal_size})
    volumes = [f"volume{index}" for index in range(4)]
    for volume in volumes:
        cluster.create_volume(volume, size="64MiB")
    path = cluster.nodes["node1"].mapped_directory / "checkpoint-0"
    deadline, signal_count = time.monotonic() + 100, 0
    while time.monotonic() < deadline:
        signal_count += 1
        barrier = multiprocessing.Barrier(len(volumes) + 1)
        labels = {volume: f"{volume} pass {signal_count}" for volume in volumes}
        writers = [
            multiprocessing.Process(target=write_volume, args=(cluster, *item, barrier))
            for item in labels.items()
        ]
        for writer in writers:
            writer.start()
        barrier.wait(60)
        time.sleep(random.uniform(0.05, 0.5 if variant == "random_time" else 0.2))
        if variant != "random_time":
            modification_time = path.stat().st_mtime_ns
            wait_until(
                lambda old=modification_time: path.stat().st_mtime_ns != old, 10, 0.0002
            )
        cluster.stop_nodes(
            "node1", number=signal.SIGKILL if variant == "sigkill" else signal.SIGTERM
        )
        for writer in writers:
            writer.join(60)
            assert writer.exitcode == 0
        cluster.start_nodes("node1")
        for volume, label in labels.items():
            with cluster.connect_at_controller("node1", volume) as client:
                counts = count_wrong_blocks(client, [label], INDEXES)
            check_promise(not counts, f"blocks of {label!r} read as {counts}")


def cut_power_during_checkpoint():
    cluster = DevCluster(3, {"wal_size": "8MiB"}, disk=VOLATILE_DISK)
    disk, is_cut = cluster.disks["node1"], threading.Event()

    def write_blocks(volume, indexes, depth):
        indexes = itertools.takewhile(lambda _: not is_cut.is_set(), indexes)
        with cluster.connect_client("node2", volume) as client:
            return len(
                client.complete_requests(
                    (
                        (WRITE, it * BLOCK_SIZE, build_block(volume, it))
                        for it in indexes
                    ),
                    depth,
                )
            )

    def kill_node_at_cut():
        if wait_until(disk.is_power_cut, 60, 0.002):
            cluster.kill_nodes("node1")
        is_cut.set()

    for volume in ("first", "second"):
        cluster.create_volume(volume)
    # The first volume leaves a checkpoint file that is long enough for the tail of the second.
    write_blocks("first", range(6000), 48)
    write_blocks("second", range(1), 1)
    time.sleep(5)
    path = cluster.nodes["node1"].mapped_directory / "checkpoint-0"
    # The first data block follows one to three pages of metadata.
    for offset in range(
        BLOCK_SIZE, min(4 * BLOCK_SIZE, path.stat().st_size), BLOCK_SIZE
    ):
        disk.send_command(f"cut_at {disk.find_device_sector(path, offset)}")
    thread = start_thread(kill_node_at_cut)
    block_count = 1 + write_blocks("second", range(1, 30000), 8)
    thread.join()
    if not disk.is_power_cut():
        raise Skipped("node1 wrote no checkpoint with guest data")
    disk.restore_power()
    cluster.start_nodes("node1")
    cluster.wait_until_healthy("second")
    for name in cluster.nodes:
        with cluster.connect_at_controller(name, "second") as client:
            counts = count_wrong_blocks(client, ["second"], range(block_count))
        check_promise(
            not counts, f"through {name}, blocks of 'second' read as {counts}"
        )
    cluster.kill_nodes(*cluster.nodes)


@register_case(core_count=3)
def power_cut_during_checkpoint():
    """The checkpoint's metadata reaches the medium, and the data blocks after it do not."""
    # The checkpoint that a cut hits can have no uncommitted write.
    for _ in range(3):
        cut_power_during_checkpoint()
