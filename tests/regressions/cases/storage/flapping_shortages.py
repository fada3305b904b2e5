"""A shortage of space that ends briefly, again and again, does not restart a write's timeout."""

import errno
import itertools
import time

from harness.blocks import KIB, MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import TRIM, WRITE
from harness.processes import start_thread
from harness.verdicts import check_promise, register_case


@register_case()
def deep_queue():
    check_queue(256 * KIB)


@register_case(timeout=200)
def queue_beyond_request_memory():
    """A write's age starts when the frontend reads it, and that reads 16 MiB at a time."""
    check_queue(MIB)


def check_queue(request_bytes):
    """All hosts are full, and another volume trims 2 MiB every 3 s. That frees 32 MiB in 48 s."""
    cluster = DevCluster(3, {"wal_size": "8MiB", "capacity": "160MiB"})
    cluster.run_cli("volume create disk --count 2 --size 256MiB")
    client, neighbor = (
        cluster.connect_client("node1", f"disk-{it}", 100) for it in (1, 2)
    )
    client.write_block(0)
    for offset in itertools.count(0, MIB):
        if neighbor.try_request(WRITE, offset, b"x" * MIB) != "done":
            break

    def trim_periodically():
        for index in range(50):
            time.sleep(3)
            neighbor.try_request(TRIM, index * 2 * MIB, 2 * MIB)

    start_thread(trim_periodically)
    start_time = time.monotonic()
    data = b"y" * request_bytes
    requests = [(WRITE, MIB + it * len(data), data) for it in range(128)]
    errors = {it.errno for it in client.run_requests(requests, 128)} - {0}
    duration = time.monotonic() - start_time
    check_promise(
        duration < 20, f"128 queued writes were answered after {duration:.1f} s"
    )
    check_promise(errors == {errno.ENOSPC}, f"the queued writes had {errors=}")
