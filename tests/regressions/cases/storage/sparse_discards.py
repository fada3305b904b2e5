"""Discards in sparse extents, on a stale member that has used its reserve."""

import os
import time

from cases.storage.discard_space_checks import start_cluster
from harness.blocks import BLOCK_SIZE, GIB, MIB
from harness.nbd_client import TRIM, WRITE
from harness.verdicts import check_promise, register_case, wait_until

OFFSETS = range(2 * GIB + MIB, 2 * GIB + 256 * MIB, 4 * MIB)


def fill_file_system(disk, free_bytes):
    """Another program leaves only `free_bytes`."""
    size = os.statvfs(disk.mount_point).f_bavail * BLOCK_SIZE - free_bytes
    with open(disk.mount_point / "filler", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, size)


def start_sparse_cluster():
    """Returns with node3 stopped. It has 512 KiB at each of `OFFSETS`."""
    cluster, client = start_cluster(["node3"])
    client.complete_requests([(WRITE, it, b"d" * (MIB // 2)) for it in OFFSETS], 1)
    cluster.wait_until_healthy()
    time.sleep(6)
    cluster.stop_nodes("node3")
    return cluster, client


def list_discards(variant):
    """Each frees 128 blocks on node3. An unaligned one takes two table pages."""
    margin = BLOCK_SIZE * (variant == "unaligned")
    return [(TRIM, it - margin, MIB + 2 * margin) for it in OFFSETS]


@register_case("unaligned", "aligned")
def resync_of_discards(variant):
    """While node3 is down, the guest trims half of its disk, and another program fills the rest."""
    cluster, client = start_sparse_cluster()
    client.complete_requests(list_discards(variant))
    fill_file_system(cluster.disks["node3"], MIB // 2)
    cluster.start_nodes("node3")
    is_healthy = wait_until(lambda: cluster.show_volume()["state"] == "healthy", 35, 1)
    free_bytes = cluster.get_metrics("node3")["qvol_disk_free_bytes"]
    check_promise(is_healthy, f"{is_healthy=}, node3 has {free_bytes=}")
