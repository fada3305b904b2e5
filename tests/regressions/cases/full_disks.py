"""A full disk refuses only writes that need new space."""

import contextlib
import multiprocessing
import shlex
import signal
import time

from harness.blocks import BLOCK_SIZE, GIB, KIB, MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import READ, TRIM, WRITE
from harness.processes import start_process
from harness.verdicts import (
    BugShown,
    check_promise,
    register_case,
    require_condition,
    wait_until,
)

WRITE_SIZE, TIMEOUT = 60 * KIB, 35


def fill_disks(client):
    offset = failure_count = 0
    while failure_count < 6:
        if (outcome := client.try_request(WRITE, offset, b"f" * MIB)) == "done":
            offset, failure_count = offset + MIB, 0
        else:
            assert outcome == "ENOSPC" and offset < client.size, outcome
            failure_count += 1
            time.sleep(1)


@register_case("start", "end")
def unaligned_trim(edge):
    """`end` is the first request of a Linux guest's blkdiscard."""
    cluster = DevCluster(3, {"wal_size": "8MiB", "capacity": "64MiB"})
    cluster.create_volume(size="8GiB")
    client = cluster.connect_client()
    fill_disks(client)
    offset, length = (63 * 512, 8 * MIB) if edge == "start" else (0, 4_194_303 * 512)
    outcome = client.try_request(TRIM, offset, length)
    check_promise(
        outcome == "done", f"TRIM with {offset=} and {length=} gave {outcome}"
    )


@register_case("sparse", "mapped")
def overwrites(layout):
    cluster = DevCluster(
        3, {"wal_size": "16MiB", "capacity": "256MiB", "storage_layout": layout}
    )
    for name in ("disk", "filler"):
        cluster.create_volume(name)
    cluster.fill_volume("node1", 8)
    fill_disks(cluster.connect_client("node1", "filler"))
    client, lengths = cluster.connect_client(), [BLOCK_SIZE, 256 * KIB] * 10
    outcomes = {
        client.try_request(WRITE, index * 256 * KIB, b"b" * length)
        for index, length in enumerate(lengths)
    }
    check_promise(
        outcomes == {"done"}, f"overwrites of allocated blocks gave {outcomes}"
    )


def write_until_stopped(cluster, index, is_stopping):
    requests = [
        (WRITE, number * WRITE_SIZE, b"w" * WRITE_SIZE) for number in range(128)
    ]
    with cluster.connect_client(
        f"node{1 + index % 3}", f"disk{index}", TIMEOUT
    ) as client:
        while not is_stopping.is_set():
            client.run_requests(requests, 128)


@register_case(core_count=6)
def mapped_checkpoint_with_long_tails():
    """One volume fills the file systems and is trimmed, so all free space is inside the data files."""
    cluster = DevCluster(
        3, {"wal_size": "8MiB", "storage_layout": "mapped"}, disk={"size": 672 * MIB}
    )
    for name in [*(f"disk{index}" for index in range(45)), "scratch", "probe"]:
        cluster.create_volume(name, size="4GiB")
    probe, offset = cluster.connect_client("node1", "probe", TIMEOUT), 0
    probe.write(0, b"p" * MIB)
    with cluster.connect_client("node1", "scratch") as client:
        while client.try_request(WRITE, offset, b"s" * MIB) == "done":
            offset += MIB
        client.complete_requests([(TRIM, 0, offset + MIB)])
    time.sleep(5)
    cluster.wait_until_healthy("scratch")
    is_stopping = multiprocessing.Event()
    writers = [
        multiprocessing.Process(
            target=write_until_stopped, args=(cluster, index, is_stopping)
        )
        for index in range(45)
    ]
    for writer in writers:
        writer.start()
    time.sleep(8)
    is_stopping.set()
    wait_until(lambda: not any(writer.is_alive() for writer in writers), TIMEOUT + 10)
    blocked_count = sum(writer.exitcode != 0 for writer in writers)
    check_promise(not blocked_count, f"{blocked_count} of 45 writers got no answer")
    for index in range(256):
        if probe.try_request(TRIM, index * BLOCK_SIZE, BLOCK_SIZE) == "timeout":
            raise BugShown(
                f"a later TRIM of an idle volume got no answer in {TIMEOUT} s"
            )


@register_case(core_count=3)
def mapped_trim_without_data():
    """Another program has filled the file systems."""
    cluster = DevCluster(
        3, {"wal_size": "4MiB", "storage_layout": "mapped"}, disk={"size": 1560 * MIB}
    )
    cluster.create_volume(size="10GiB")
    cluster.fill_volume("node1", 1400)
    client = cluster.connect_client(timeout=40)
    time.sleep(4)
    for disk in cluster.disks.values():
        disk.fill_free_space()
    require_condition(
        lambda: all(
            cluster.get_metrics(name)["qvol_disk_full"] for name in cluster.nodes
        ),
        15,
        "full disks",
    )
    for request in [
        (TRIM, 0, MIB),
        (TRIM, 5 * GIB, MIB),
        (READ, 8 * MIB, BLOCK_SIZE),
        (TRIM, 100 * MIB, 300 * MIB),
    ]:
        outcome = client.try_request(*request)
        check_promise(outcome == "done", f"{request=} gave {outcome}")
        time.sleep(2)


@register_case(core_count=3)
def mapped_start_with_long_wal():
    """One slow sync makes the WAL long. Another program fills the file systems, and the nodes crash."""
    settings = {
        "wal_size": "256MiB",
        "storage_layout": "mapped",
        "io_backend": "threads",
    }
    cluster = DevCluster(3, settings, disk={"size": 1600 * MIB})
    for name in ("disk", "old"):
        cluster.create_volume(name, size="4GiB")
    cluster.fill_volume("node1", 8, "old")
    time.sleep(5)
    command = shlex.split(
        "strace -qq -f -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_enter=90s"
    )
    tracers = [
        start_process(*command, "-P", node.data_directory / "data-0", "-p", node.pid)
        for node in cluster.nodes.values()
    ]
    time.sleep(1)
    client, end_offset = cluster.connect_client("node1", "disk@guest"), 0
    client.socket.settimeout(2)
    while (
        end_offset < 220 * MIB
        and client.try_request(WRITE, end_offset, b"g" * WRITE_SIZE) == "done"
    ):
        end_offset += WRITE_SIZE
    for disk in cluster.disks.values():
        disk.fill_free_space()
    cluster.signal_nodes(signal.SIGKILL, *cluster.nodes)
    for tracer in tracers:
        tracer.kill()
    cluster.restart_nodes(*cluster.nodes)
    time.sleep(5)
    cluster.try_cli("volume delete old --force")
    time.sleep(5)
    requests = [
        (TRIM, offset, BLOCK_SIZE) for offset in range(0, end_offset, BLOCK_SIZE)
    ]
    outcome = cluster.try_client(
        "node1",
        "disk@guest",
        TIMEOUT,
        lambda client: len(client.run_requests(requests)),
    )
    check_promise(
        outcome == len(requests), f"{len(requests)} discards of data gave {outcome}"
    )


@register_case(core_count=2)
def large_record_in_smallest_wal():
    """1,024 fences enlarge one volume's record. The config accepts a WAL of 1 MiB."""
    cluster = DevCluster(3, {"wal_size": "1MiB"})
    for name in ("disk", "other"):
        cluster.create_volume(name)
    other = cluster.connect_client("node1", "other", TIMEOUT)
    other.write_block(0)
    fence_count = 0
    with contextlib.suppress(TimeoutError):
        while fence_count < 1024:
            with contextlib.closing(
                cluster.connect_client("node1", f"disk@{fence_count:018}", 10)
            ) as client:
                client.write_block(0)
                if cluster.try_cli("volume handover disk").returncode != 0:
                    break
            fence_count += 1
    outcome = other.try_write_block(0)
    check_promise(
        outcome == "done",
        f"after {fence_count} fences, a write to another volume gave {outcome}",
    )
    assert fence_count == 1024, fence_count
