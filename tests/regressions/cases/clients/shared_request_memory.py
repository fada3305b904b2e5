"""A guest beside other clients that use up its node's request memory."""

import os
from concurrent.futures import ThreadPoolExecutor

from cases.clients.client_contention import (
    check_batch_latency,
    start_fio,
    start_limited_guest,
)
from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import READ, WRITE
from harness.verdicts import check_promise, register_case


@register_case("128x2048")
def plain_writes_beside_readers_of_two_sizes(variant):
    """`variant` has the count of readers of 1 MiB beside 64 of 4 MiB, and the write size in KiB."""
    reader_count, write_kib = map(int, variant.split("x"))
    cluster, guest = start_limited_guest("disk")
    start_fio(cluster.get_uri("node1"), 64, "4M")
    if reader_count:
        start_fio(cluster.get_uri("node1"), reader_count, "1M")
    check_batch_latency(guest, [(WRITE, 0, os.urandom(write_kib << 10))] * 64)


def read_until_closed(client, read_bytes):
    while client.try_request(READ, 0, read_bytes) == "done":
        pass


@register_case("64x4x4x5", "8x32x16x20")
def guest_beside_volume_with_many_ids(variant):
    """64 connections read a rate-limited volume. The guest's own volume has no limit.

    `variant` has the count of the readers' IDs, and in MiB their read size, the guest's, and the limit.
    """
    id_count, other_mib, read_mib, limit_mib = map(int, variant.split("x"))
    cluster = DevCluster()
    for name in ("disk", "base"):
        cluster.create_volume(name, size="32MiB")
        cluster.fill_volume("node1", 32, name)
    cluster.run_cli(f"volume set base --bandwidth {limit_mib}MiB")
    guest = cluster.connect_client("node1", "disk@guest", 60)
    executor = ThreadPoolExecutor(64)
    futures = [
        executor.submit(
            read_until_closed,
            cluster.connect_client("node1", f"base@vm{index % id_count}", 120),
            other_mib * MIB,
        )
        for index in range(64)
    ]
    check_batch_latency(guest, [(READ, 0, read_mib * MIB)] * 64)
    closed_count = sum(future.done() for future in futures)
    check_promise(not closed_count, f"the node closed {closed_count} connections")


@register_case()
def reads_beside_reader_processes():
    """64 fio processes read 64 KiB at a time through the guest's node."""
    cluster, guest = start_limited_guest()
    cluster.run_cli("volume set disk --bandwidth 25MiB")
    start_fio(cluster.get_uri("node1"), 64, "64k", options=())
    check_batch_latency(guest, [(READ, index * MIB, MIB) for index in range(16)])
