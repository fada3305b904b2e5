"""A large request beside a sequence of another connection's WRITE_ZEROES with NO_HOLE."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import FLAG_NO_HOLE, WRITE, WRITE_ZEROES, NbdClient
from harness.verdicts import check_promise, register_case


@register_case()
def large_request_beside_repeated_zeroes():
    """One connection zeroes 32 MiB cyclically at depth 4, and another writes that range."""
    cluster = DevCluster()
    cluster.create_volume()
    address = cluster.get_tcp_address("node1")
    client = NbdClient(address, "disk+job", 60)
    other, outcomes = NbdClient(address, "disk+job", 35), []

    def generate_requests():
        offset_mib = 0
        while not outcomes:
            offset = (offset_mib % 32) * MIB
            yield WRITE_ZEROES, offset, 4 * MIB, FLAG_NO_HOLE
            offset_mib += 4

    future = ThreadPoolExecutor().submit(
        client.complete_requests, generate_requests(), 4
    )
    time.sleep(1)
    request = (WRITE, 0, b"w" * 32 * MIB)
    start_time = time.monotonic()
    outcomes.append(other.try_request(*request))
    seconds = time.monotonic() - start_time
    error = future.exception()
    message = f"{outcomes=}, {seconds=:.1f}, {error=}"
    check_promise(outcomes == ["done"] and not error, message)
