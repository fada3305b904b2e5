"""Requests that pass the space check of discards do not exhaust a full member's reserve."""

import collections
import errno
import os
import time

from harness.blocks import BLOCK_SIZE, GIB, MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import TRIM, WRITE
from harness.processes import run_command
from harness.verdicts import Skipped, check_promise, log_message, register_case

SECTOR_SIZE = 512
BALLAST_BYTES = 8 * MIB


def start_cluster(small_hosts):
    """Each of `small_hosts` has 64 MiB beside a ballast file, and a reserve of 4 MiB."""
    settings = {f"{name}.wal_size": "4MiB" for name in small_hosts}
    cluster = DevCluster(
        3,
        {"wal_size": "8MiB", **settings},
        disk={"size": 64 * MIB + BALLAST_BYTES},
        disk_nodes=small_hosts,
    )
    for disk in cluster.disks.values():
        run_command("fallocate", "-l", BALLAST_BYTES, disk.mount_point / "ballast")
    cluster.create_volume(size="1024GiB", options="--allow-oversize")
    cluster.create_volume("other")
    cluster.fill_volume("node1", 2, "other")
    return cluster, cluster.connect_client(timeout=35)


def is_full(cluster):
    return cluster.get_metrics("node3")["qvol_disk_full"]


def release_ballast(cluster):
    """Gives node1 and node2 room for one more write."""
    for name in ("node1", "node2"):
        path = cluster.disks[name].mount_point / "ballast"
        size = path.stat().st_size
        if not size:
            raise Skipped(f"node3 has over {BALLAST_BYTES=} more room than {name}")
        os.truncate(path, size - MIB)
    # Outlasts the interval at which a node measures its free space.
    time.sleep(3)


def fill_member(cluster, client):
    """Writes until node3 is full. If the other two fill first, they get room for the rest."""
    offset = 0
    for _ in range(3):
        while not is_full(cluster):
            is_refused = client.try_request(WRITE, offset, b"f" * MIB) == "ENOSPC"
            if is_refused and not is_full(cluster):
                release_ballast(cluster)
            offset += MIB
            time.sleep(0.02)
        time.sleep(4)


def check_requests(cluster, client, requests, allowed_errors=()):
    """Each of `requests` must succeed, or fail with an errno whose name is in `allowed_errors`."""
    other = cluster.connect_client("node1", "other", timeout=35)
    outcomes, first_cookie = {}, client.last_cookie
    try:
        replies = client.run_requests(requests)
        counts = collections.Counter(
            errno.errorcode[reply.errno] if reply.errno else "done" for reply in replies
        )
        log_message("replies:", counts)
        for name in counts.keys() - allowed_errors:
            outcomes[f"{counts[name]} requests with {name}"] = name
    except TimeoutError:
        outcomes[f"request {client.last_cookie - first_cookie}"] = "timeout"
    client.close()
    time.sleep(6)
    free_block_count = os.statvfs(cluster.disks["node3"].mount_point).f_bavail
    outcomes["overwrite of another volume"] = other.try_write_block(0)
    check_promise(
        set(outcomes.values()) == {"done"},
        f"node3 has {free_block_count=}. {outcomes=}",
    )


@register_case("zeroes", "discard", "data")
def sector_writes_on_stale_member(variant):
    """node3 is full and stale, and node2 is down. Each request changes one sector of a missed block."""
    cluster, client = start_cluster(["node3"])
    fill_member(cluster, client)
    writes = [(WRITE, 2 * GIB + index * MIB, b"t" * MIB) for index in range(24)]
    client.complete_requests(writes, 1)
    cluster.kill_nodes("node2")
    command, content = {
        "zeroes": (WRITE, bytes(SECTOR_SIZE)),
        "discard": (TRIM, SECTOR_SIZE),
        "data": (WRITE, b"d" * SECTOR_SIZE),
    }[variant]
    offsets = range(2 * GIB, 2 * GIB + 24 * MIB, BLOCK_SIZE)
    offsets = sorted(offsets, key=lambda offset: offset % MIB)
    requests = [(command, it, content) for it in offsets]
    check_requests(cluster, client, requests, allowed_errors=["ENOSPC"])


@register_case("unaligned", "aligned")
def discards_around_blocks_on_complete_members(variant):
    """All hosts are up, full and complete. Each discard frees one block, and ends in two other table pages."""
    cluster, client = start_cluster(["node1", "node2", "node3"])
    offsets = [2 * GIB + index * 8 * MIB for index in range(4500)]
    client.complete_requests([(WRITE, it, b"t" * BLOCK_SIZE) for it in offsets], 4)
    fill_member(cluster, client)
    log_message(cluster.show_volume())
    margin = MIB + BLOCK_SIZE * (variant == "unaligned")
    check_requests(cluster, client, [(TRIM, it - margin, 2 * margin) for it in offsets])
