"""Disks that many volumes fill at once keep serving overwrites, discards and deletions."""

import collections
import errno
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.blocks import GIB, MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import READ, TRIM, WRITE, NbdClient
from harness.verdicts import check_promise, register_case, require_condition, wait_until

VOLUME_COUNT = 40
NAMES = [f"disk-{index + 1}" for index in range(VOLUME_COUNT)]
WRITE_DEPTH = 8
DATA = b"x" * MIB


def build_writes(start_offset):
    return [(WRITE, start_offset + index * MIB, DATA) for index in range(WRITE_DEPTH)]


def connect_clients(cluster, count):
    cluster.run_cli(f"volume create disk --count {count} --size 1GiB")
    return [
        cluster.connect_client(f"node{index % 3 + 1}", name, 25)
        for index, name in enumerate(NAMES[:count])
    ]


def fill_volume(client):
    """Returns the name of the first error."""
    for offset in range(MIB, GIB - WRITE_DEPTH * MIB, WRITE_DEPTH * MIB):
        try:
            for reply in client.run_requests(build_writes(offset)):
                if reply.errno:
                    return errno.errorcode[reply.errno]
        except TimeoutError:
            return "timeout"
    raise AssertionError("the disks did not fill")


@register_case("2MiB", "8MiB", core_count=2)
def concurrent_writers(wal_size):
    """node1 and node2 have small disks."""
    cluster = DevCluster(
        3,
        {"wal_size": wal_size},
        disk={"size": 300 * MIB},
        disk_nodes=["node1", "node2"],
    )
    clients = connect_clients(cluster, VOLUME_COUNT)
    for client in clients:
        client.write(0, DATA)

    with ThreadPoolExecutor(VOLUME_COUNT) as executor:

        def count_outcomes(function):
            return dict(collections.Counter(executor.map(function, clients)))

        fills = count_outcomes(fill_volume)
        overwrites = count_outcomes(lambda client: client.try_request(WRITE, 0, DATA))
        trims = count_outcomes(lambda client: client.try_request(TRIM, 0, GIB))
    check_promise(
        fills.keys() == {"ENOSPC"} and overwrites.keys() == trims.keys() == {"done"},
        f"{fills=} {overwrites=} {trims=}",
    )


@register_case(core_count=2)
def concurrent_overwrites():
    """Another program fills the file systems. No write needs a new block."""
    cluster = DevCluster(3, disk={"size": 350 * MIB})
    clients = connect_clients(cluster, 16)
    for client in clients:
        client.complete_requests(build_writes(0), 1)
    # Outlasts the write-back.
    time.sleep(4)
    for disk in cluster.disks.values():
        disk.fill_free_space()
    # Outlasts the interval at which a node measures its free space.
    time.sleep(3)

    def overwrite_volume(client):
        """Returns the error numbers, or a timeout."""
        try:
            return {
                it.errno
                for _ in range(3)
                for it in client.run_requests(build_writes(0))
            }
        except TimeoutError:
            return {errno.ETIMEDOUT}

    start_time = time.monotonic()
    with ThreadPoolExecutor(len(clients)) as executor:
        errors = set().union(*executor.map(overwrite_volume, clients)) - {0}
    seconds = time.monotonic() - start_time
    check_promise(
        not errors and seconds < 30, f"three rounds took {seconds=}, with {errors=}"
    )


def write_until_stopped(client, stop_event):
    """Cycles over 24 MiB, which bounds the space that node2 and node3 need."""
    with client:
        for index in itertools.takewhile(
            lambda _: not stop_event.is_set(), itertools.count()
        ):
            client.run_requests(build_writes(index % 3 * WRITE_DEPTH * MIB))


@register_case("deletion", "reads", core_count=2)
def takeovers_beside_full_member(variant):
    """Only node1 is full. node2 and node3 crash in turn under load. `variant` is what follows."""
    cluster = DevCluster(3, disk={"size": 250 * MIB}, disk_nodes=["node1"])
    cluster.run_cli(f"volume create disk --count {VOLUME_COUNT} --size 1GiB")
    socket_path, _ = cluster.start_frontend("attach")

    def get_disk_state():
        return next(
            it["state"]
            for it in cluster.read_json("disk list")
            if it["host"] == "node1"
        )

    def try_read(name):
        return cluster.try_client(
            "node1", name, 10, lambda it: it.try_request(READ, 0, 1)
        )

    stop_event = threading.Event()
    with ThreadPoolExecutor(2 * VOLUME_COUNT) as executor:
        try:
            for name in NAMES:
                executor.submit(
                    write_until_stopped, NbdClient(socket_path, name, 60), stop_event
                )
            require_condition(
                lambda: get_disk_state() == "full", 30, "a full disk on node1"
            )
            for name in ("node2", "node3") * 2:
                time.sleep(4)
                cluster.kill_nodes(name)
                time.sleep(2)
                cluster.start_nodes(name)
            if variant == "reads":
                time.sleep(4)
                cluster.kill_nodes("node2")
                outcomes = collections.Counter(executor.map(try_read, NAMES))
                cluster.start_nodes("node2")
                check_promise("timeout" not in outcomes, f"the reads gave {outcomes}")
                return
        finally:
            stop_event.set()
    cluster.run_cli(f"volume delete {' '.join(NAMES)} --force")
    is_freed = wait_until(lambda: get_disk_state() == "up", 30, 1)
    check_promise(
        is_freed,
        f"30 s after all volumes were deleted, node1's disk is {get_disk_state()}",
    )
