"""A resync of discards does not exhaust a full member's reserve."""

import os
import time

from cases.storage.discard_ends import write_blocks
from cases.storage.discard_space_checks import fill_member, start_cluster
from harness.blocks import BLOCK_SIZE, GIB, MIB
from harness.nbd_client import TRIM
from harness.verdicts import check_promise, register_case, wait_until


@register_case("unaligned", "aligned")
def discards_on_stale_member_with_all_hosts_up(variant):
    """node3 is full, and has only the middle block of each discard. node2 fails after the resync."""
    cluster, client = start_cluster(["node3"])
    other = cluster.connect_client("node1", "other", timeout=15)
    offsets = [2 * GIB + index * 8 * MIB for index in range(4500)]
    write_blocks(client, offsets)
    fill_member(cluster, client)
    margin = MIB + BLOCK_SIZE * (variant == "unaligned")
    distances = (-margin, margin - BLOCK_SIZE)
    write_blocks(client, [it + distance for it in offsets for distance in distances])
    client.complete_requests([(TRIM, it - margin, 2 * margin) for it in offsets])

    def count_free_blocks():
        return os.statvfs(cluster.disks["node3"].mount_point).f_bavail

    wait_until(lambda: count_free_blocks() == 0, 10, 1)
    time.sleep(4)
    free_block_count = count_free_blocks()
    cluster.kill_nodes("node2")
    for index in range(3):
        outcome = other.try_write_block(index)
        if outcome != "done":
            break
        time.sleep(2)
    check_promise(
        outcome == "done",
        f"node3 has {free_block_count=}, and another volume's overwrite gave {outcome=}",
    )
