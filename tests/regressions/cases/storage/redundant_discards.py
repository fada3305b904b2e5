"""Discards of holes need no space and wait for no timer while a member is full."""

import collections
import errno
import statistics
import time

from cases.storage.discard_space_checks import SECTOR_SIZE, fill_member, start_cluster
from harness.blocks import BLOCK_SIZE, GIB, MIB
from harness.nbd_client import READ, TRIM, WRITE
from harness.verdicts import check_promise, register_case


@register_case()
def adjacent_discards_of_holes():
    """All hosts are up, full and complete."""
    cluster, client = start_cluster(["node1", "node2", "node3"])
    fill_member(cluster, client)
    start = 2 * GIB + SECTOR_SIZE
    requests = [(TRIM, start + index * 2 * MIB, 2 * MIB) for index in range(100)]
    replies = client.run_requests(requests, 8)
    counts = collections.Counter(
        errno.errorcode.get(reply.errno, "done") for reply in replies
    )
    check_promise(set(counts) == {"done"}, f"100 discards of holes gave {counts}")


def measure_median_latency(client, command):
    durations = []
    for index in range(100):
        start_time = time.monotonic()
        client.complete_requests([(command, 2 * GIB + index * MIB, BLOCK_SIZE)])
        durations.append(time.monotonic() - start_time)
    return statistics.median(durations)


@register_case()
def latency_of_discards_of_holes():
    """Only node3 is full. Reads are the control: they also need a confirmation round and no sync."""
    cluster, client = start_cluster(["node3"])
    fill_member(cluster, client)
    read_seconds = measure_median_latency(client, READ)
    discard_seconds = measure_median_latency(client, TRIM)
    check_promise(
        discard_seconds < 3 * read_seconds + 0.02,
        f"the medians are {read_seconds=:.4f} and {discard_seconds=:.4f}",
    )


@register_case()
def discard_merges_with_refused_write():
    """On full hosts, each write to a hole precedes a discard of another sector of its block."""
    cluster, client = start_cluster(["node1", "node2", "node3"])
    fill_member(cluster, client)
    requests = []
    for offset in range(2 * GIB, 2 * GIB + 20 * MIB, MIB):
        discard = (TRIM, offset + SECTOR_SIZE, SECTOR_SIZE)
        client.complete_requests([discard])
        requests += [discard, (WRITE, offset, b"w" * SECTOR_SIZE), discard]
    counts = collections.Counter(
        errno.errorcode.get(reply.errno, "done")
        for request, reply in zip(requests, client.run_requests(requests))
        if request[0] == TRIM
    )
    check_promise(set(counts) == {"done"}, f"40 discards of holes gave {counts}")
