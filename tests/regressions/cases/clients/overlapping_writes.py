"""Large writes of TCP connections that share the writer role close no connection."""

import collections
import random
import time
from concurrent.futures import ThreadPoolExecutor

from cases.clients.closing_clients import start_filled_cluster
from harness.blocks import BLOCK_SIZE, MIB
from harness.nbd_client import WRITE, NbdClient
from harness.verdicts import check_promise, register_case


@register_case("overlapping", "disjoint", "unix")
def large_writes_of_many_connections(variant):
    """16 connections each write 4 KiB, 1 MiB or 4 MiB at random offsets, at a queue depth of 1."""
    cluster = start_filled_cluster()
    address = cluster.get_tcp_address("node1")
    if variant == "unix":
        address = cluster.nodes["node1"].nbd_socket
    clients = [NbdClient(address, "disk+job") for _ in range(16)]
    deadline, counts = time.monotonic() + 25, collections.Counter()

    def run_writer(index):
        outcome = "done"
        while outcome == "done" and time.monotonic() < deadline:
            offset = random.randrange(0, 8 * MIB, BLOCK_SIZE)
            if variant == "disjoint":
                offset = index * 4 * MIB
            data = b"w" * random.choice([BLOCK_SIZE, MIB, 4 * MIB])
            outcome = clients[index].try_request(WRITE, offset, data)
            counts[outcome] += 1

    list(ThreadPoolExecutor(16).map(run_writer, range(16)))
    check_promise(set(counts) == {"done"}, f"the writes gave {counts}")
