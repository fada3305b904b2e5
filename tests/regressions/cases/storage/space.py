"""A node does not fill its own disk."""

import collections
import contextlib
import errno
import itertools
import os
import resource
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.blocks import GIB, KIB, MIB
from harness.dev_cluster import DevCluster
from harness.guest import Guest
from harness.mapped_files import read_roots
from harness.nbd_client import TRIM, WRITE
from harness.processes import run_command, start_thread
from harness.verdicts import check_promise, register_case, require_condition, wait_until


def get_free_mib(cluster):
    """Of the fullest node. A node's free space depends only on its own files if it has a `capacity`."""
    counts = (cluster.get_metrics(it)["qvol_disk_free_bytes"] for it in cluster.nodes)
    return min(counts) // MIB


def write_sequentially(client, offsets, depth):
    """Returns the count of writes of 1 MiB that got ENOSPC."""
    data = b"x" * MIB
    errors = [
        reply.errno
        for reply in client.run_requests(((WRITE, it, data) for it in offsets), depth)
    ]
    assert set(errors) <= {0, errno.ENOSPC}, errors
    return errors.count(errno.ENOSPC)


@register_case(core_count=4, needs_disk=True)
def overwrites_beside_light_guest():
    """The disks hold 800 MiB in a capacity of 1,400 MiB, and the live data never grows."""
    cluster, offsets = DevCluster(3, {"capacity": "1400MiB"}), range(0, 800 * MIB, MIB)
    cluster.create_volume("bulk", size="800MiB")
    cluster.create_volume(size="4MiB")
    client = cluster.connect_client("node1", "bulk")
    assert write_sequentially(client, offsets, 8) == 0
    guest = Guest(cluster.nodes["node2"].nbd_socket, interval=0.25)
    for _ in range(3):
        failed_count = write_sequentially(client, offsets, 8)
        check_promise(not failed_count, f"{failed_count} overwrites got ENOSPC")
    guest.check_service(0, 30)


@register_case(timeout=300, core_count=3)
def scattered_discards_beside_large_writes():
    """One guest discards 8 KiB of each 12 KiB of 600 MiB. Another appends 128 KiB four times a second."""
    cluster = DevCluster(3, {"capacity": "1300MiB"})
    cluster.create_volume(size="600MiB")
    cluster.create_volume("appended")
    cluster.fill_volume("node1", 600)
    time.sleep(5)
    initial_free_mib = get_free_mib(cluster)
    appender, is_stopping, end_offset = (
        cluster.connect_client("node2", "appended"),
        threading.Event(),
        0,
    )

    def append_slowly():
        nonlocal end_offset
        while not is_stopping.wait(0.25):
            appender.write(end_offset, b"y" * 128 * KIB)
            end_offset += 128 * KIB

    thread = start_thread(append_slowly)
    cluster.connect_client().complete_requests(
        [(TRIM, it, 8 * KIB) for it in range(0, 600 * MIB, 12 * KIB)], 32
    )
    samples = []
    while len(samples) < 20:
        time.sleep(10)
        freed_mib = get_free_mib(cluster) - initial_free_mib + end_offset // MIB
        samples.append(400 - freed_mib)
        if samples[-1] < 60 or (len(samples) > 3 and samples[-4] - samples[-1] <= 1):
            break
    check_promise(
        samples[-1] <= 200,
        f"{samples[-1]} of 400 discarded MiB are allocated after {10 * len(samples)} s",
    )
    is_stopping.set()
    thread.join()
    failed_count = write_sequentially(
        appender, range(end_offset, end_offset + 780 * MIB, MIB), 1
    )
    check_promise(
        not failed_count,
        f"{failed_count} writes got ENOSPC with at most 1,080 of 1,300 MiB live",
    )


@register_case(core_count=3, needs_disk=True)
def short_lived_volumes():
    """Each volume gets 16 MiB and 400 scattered blocks, and is deleted. A light guest paces the freeing."""
    cluster = DevCluster(3, {"wal_size": "16MiB", "capacity": "192MiB"})
    cluster.create_volume(size="4MiB")
    guest = Guest(cluster.nodes["node2"].nbd_socket, interval=0.1)
    requests = [(WRITE, index * MIB, b"x" * MIB) for index in range(16)]
    requests += [(WRITE, index * 120 * MIB, b"y" * 4 * KIB) for index in range(1, 401)]
    for index in range(30):
        cluster.create_volume(f"job{index}", size="50GiB")
        with cluster.connect_client("node1", f"job{index}") as client:
            errors = {reply.errno for reply in client.run_requests(requests, 16)}
        check_promise(errors == {0}, f"writes to volume {index} gave {errors=}")
        cluster.retry_cli(f"volume delete job{index} --force")
    guest.check_service(0, 30)


def start_overwriting_guest(cluster, node, volume):
    """Returns a list that receives the outcome of each write of one allocated block."""
    client, results = cluster.connect_client(node, f"{volume}@guest", 10), []
    client.write_block(0)

    def overwrite_block():
        while "timeout" not in results:
            results.append(client.try_write_block(0))
            time.sleep(0.1)

    start_thread(overwrite_block)
    return results


def check_outcomes(lists, seconds):
    def count_failures():
        return collections.Counter(
            it for outcomes in lists for it in outcomes if it != "done"
        )

    failures = wait_until(count_failures, seconds, 1)
    check_promise(
        not failures, f"overwrites of an allocated block gave {dict(failures)}"
    )
    assert all(len(outcomes) > seconds for outcomes in lists)


@register_case("room_for_one", "near_fit", core_count=2)
def rebuilds_onto_nearly_full_hosts(variant):
    """node4 dies. Each survivor is asked for two replicas, and has room for one, or not quite."""
    capacity = "357MiB" if variant == "near_fit" else "390MiB"
    cluster, lists = (
        DevCluster(
            4, {"wal_size": "8MiB", "capacity": capacity, "replace_delay": "30s"}
        ),
        [],
    )
    for index, nodes in enumerate(list(itertools.combinations(cluster.nodes, 3)) * 2):
        cluster.create_volume(f"disk{index}", nodes, "48MiB")
        cluster.fill_volume(nodes[0], 48, f"disk{index}")
        lists.append(start_overwriting_guest(cluster, nodes[0], f"disk{index}"))
    time.sleep(6)
    cluster.kill_nodes("node4")
    check_outcomes(lists, 100)


@register_case(core_count=2)
def drain_onto_nearly_full_hosts():
    """node1 and node2 each have room for one of the drained host's volumes, and not for two."""
    cluster = DevCluster(
        4, {"wal_size": "16MiB", "node1.capacity": "268MiB", "node2.capacity": "268MiB"}
    )
    cluster.create_volume(size="16MiB")
    for index in range(4):
        cluster.create_volume(
            f"data{index}", [f"node{1 + index % 2}", "node3", "node4"]
        )
        cluster.fill_volume("node3", 64, f"data{index}")
    outcomes = start_overwriting_guest(cluster, "node3", "disk")
    time.sleep(4)
    cluster.run_cli("host drain node4 --no-wait")
    check_outcomes([outcomes], 65)


@register_case(core_count=2)
def descriptors_of_many_replicas():
    """Under the smallest limit on open files, replicas must leave most descriptors to connections."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    cluster = DevCluster(3)

    def write_volume(index):
        cluster.create_volume(f"disk{index}", size="1MiB")
        return cluster.try_write_block(f"node{1 + index % 3}", f"disk{index}")

    with ThreadPoolExecutor(8) as executor:
        assert set(executor.map(write_volume, range(600))) == {"done"}
    node = cluster.nodes["node1"]
    require_condition(
        lambda: len(read_roots(node.data_directory)) == 600, 60, "the write-back"
    )
    count = 0
    for path in Path(f"/proc/{node.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            count += path.readlink().is_relative_to(node.data_directory)
    check_promise(count < 16, f"600 replicas hold {count} of 4,096 descriptors")
    for index in range(600):
        assert cluster.try_read_label("node1", f"disk{index}") == "data"


@register_case()
def sparse_copy():
    """A copy of the data directory has turned the free space of its files into holes."""
    cluster = DevCluster(3)
    paths = [cluster.nodes["node1"].mapped_directory / it for it in ("data-0", "space")]
    cluster.create_volume()
    cluster.write_block("node1")
    cluster.find_block("node1")
    time.sleep(2)
    cluster.stop_nodes("node1")
    for path in paths:
        run_command("cp", "--sparse=always", path, cluster.directory / "copy")
        run_command("mv", cluster.directory / "copy", path)

    def count_holes():
        return sum(it.stat().st_size > it.stat().st_blocks * 512 for it in paths)

    assert count_holes() == len(paths)
    cluster.start_nodes("node1")
    check_promise(wait_until(lambda: not count_holes(), 30), "a file still has holes")


@register_case()
def records_of_deleted_volumes():
    """Every host is up, and so has learned of each deletion."""
    cluster = DevCluster(3)
    cluster.create_volume()
    path = cluster.nodes["node1"].mapped_directory / "checkpoint-0"

    def create_and_delete(index):
        cluster.create_volume(f"job{index}")
        cluster.retry_cli(f"volume delete job{index}")

    sizes = []
    for first_index in range(0, 120, 40):
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(create_and_delete, range(first_index, first_index + 40)))
        cluster.write_block("node1")
        time.sleep(6)
        sizes.append(path.stat().st_size)
    check_promise(
        not sizes[0] < sizes[1] < sizes[2],
        f"each 40 deletions enlarge the checkpoint: {sizes=}",
    )


@register_case(core_count=2, needs_disk=True)
def crashes_during_large_writes():
    """All nodes are killed during each stream of writes. Then the whole volume is discarded."""
    cluster = DevCluster(3, {"capacity": "2GiB"})
    cluster.create_volume(size="64GiB")
    time.sleep(3)
    initial_free_mib = get_free_mib(cluster)

    def write_until_killed(client, offsets):
        with contextlib.suppress(OSError, EOFError):
            write_sequentially(client, offsets, 16)

    for index in range(4):
        offsets = range(index * 16 * GIB, (index + 1) * 16 * GIB, 64 * MIB)
        client = cluster.connect_client("node1", "disk@guest")
        thread = start_thread(write_until_killed, client, offsets)
        require_condition(lambda it=client: it.last_cookie > 24, 30, "writes", 0.005)
        cluster.kill_nodes(*cluster.nodes)
        thread.join()
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_healthy()
    cluster.connect_client("node1", "disk@guest").complete_requests(
        [(TRIM, index * GIB, GIB) for index in range(64)]
    )

    def count_leaked_mib():
        return initial_free_mib - get_free_mib(cluster)

    # The difference of two rounded values can be 1.
    check_promise(
        wait_until(lambda: count_leaked_mib() <= 1, 20),
        f"an empty volume takes {count_leaked_mib()} MiB",
    )


@register_case(timeout=240)
def free_space_after_deletion():
    """A deletion empties a full disk. Within 150 s, the node returns that space to the file system."""
    cluster = DevCluster(3, {"wal_size": "8MiB"}, disk={"size": 300 * MIB})
    cluster.create_volume()
    with cluster.connect_client() as client:
        assert write_sequentially(client, range(0, 300 * MIB, MIB), 16), (
            "no disk is full"
        )
    cluster.retry_cli("volume delete disk --force")
    require_condition(lambda: get_free_mib(cluster) > 200, 30, "free space")
    samples, deadline = [], time.monotonic() + 150
    while time.monotonic() < deadline:
        samples.append(get_free_mib(cluster))
        time.sleep(0.2)
    check_promise(min(samples) > 200, f"the free space dropped to {min(samples)} MiB")
    statistics = [os.statvfs(disk.mount_point) for disk in cluster.disks.values()]
    free_mib = min(it.f_bavail * it.f_frsize for it in statistics) // MIB
    check_promise(free_mib > 180, f"a file system has only {free_mib=}")
