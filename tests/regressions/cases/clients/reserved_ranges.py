"""Requests of another connection during a TCP client's WRITE_ZEROES with NO_HOLE."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import FLAG_NO_HOLE, WRITE, WRITE_ZEROES, NbdClient
from harness.verdicts import check_promise, register_case


@register_case()
def large_write_inside_write_zeroes():
    cluster = DevCluster()
    cluster.create_volume()
    address, outcomes = cluster.get_tcp_address("node1"), []
    data = b"1" * 32 * MIB
    for _ in range(5):
        with (
            NbdClient(address, "disk+job") as first,
            NbdClient(address, "disk+job") as second,
        ):
            first.write_block(0)
            zeroes = ThreadPoolExecutor().submit(
                first.try_request, WRITE_ZEROES, 0, 192 * MIB, FLAG_NO_HOLE
            )
            time.sleep(0.01)
            outcome = second.try_request(WRITE, 128 * MIB, data)
            outcomes.append((outcome, zeroes.result()))
    check_promise(
        set(outcomes) == {("done", "done")},
        f"the write and the WRITE_ZEROES gave {outcomes}",
    )


@register_case()
def small_write_inside_limited_write_zeroes():
    cluster = DevCluster()
    cluster.create_volume()
    cluster.run_cli("volume set disk --bandwidth 5MB")
    first, second = (
        NbdClient(cluster.get_tcp_address("node1"), "disk+job", 90) for _ in range(2)
    )
    first.write_block(0)
    first.send_request(WRITE_ZEROES, 0, 192 * MIB, FLAG_NO_HOLE)
    time.sleep(0.5)
    start_time = time.monotonic()
    second.write(191 * MIB, b"1" * 4096)
    seconds = time.monotonic() - start_time
    check_promise(seconds < 10, f"a write of 4 KiB took {seconds:.1f} s")
