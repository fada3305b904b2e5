"""The ends of discards do not exhaust a full member's reserve."""

from cases.storage.discard_space_checks import (
    check_requests,
    fill_member,
    start_cluster,
)
from harness.blocks import BLOCK_SIZE, GIB, MIB
from harness.nbd_client import TRIM, WRITE
from harness.verdicts import register_case


def write_blocks(client, offsets):
    client.complete_requests([(WRITE, it, b"t" * BLOCK_SIZE) for it in offsets], 4)


@register_case()
def discards_on_stale_member():
    """node3 is full and stale, and node2 is down. node3 has only the middle block of each discard."""
    cluster, client = start_cluster(["node3"])
    offsets = [2 * GIB + index * 8 * MIB for index in range(4500)]
    write_blocks(client, offsets)
    fill_member(cluster, client)
    margin = MIB + BLOCK_SIZE
    distances = (-margin, MIB)
    write_blocks(client, [it + distance for it in offsets for distance in distances])
    cluster.kill_nodes("node2")
    requests = [(TRIM, it - margin, 2 * margin) for it in offsets]
    # A map that has used half of its reserve refuses discards that free no data.
    check_requests(cluster, client, requests, allowed_errors=["ENOSPC"])
