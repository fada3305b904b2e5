"""Busy guests fill one host, and a second one crashes. Their volumes still serve reads."""

import contextlib
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import WRITE
from harness.processes import start_thread
from harness.verdicts import check_promise, register_case

NAMES = [f"disk-{index + 1}" for index in range(45)]


def write_until_closed(client):
    """Cycles over 6 MiB, which bounds the space that node1 and node3 need."""
    with contextlib.suppress(OSError):
        for index in itertools.cycle(range(1, 7)):
            client.run_requests([(WRITE, index * MIB, b"x" * MIB)])


@register_case(core_count=2)
def crash_of_one_host():
    cluster = DevCluster(3, {"node2.capacity": "200MiB"})
    cluster.run_cli(f"volume create disk --count {len(NAMES)} --size 1GiB")
    for name in NAMES:
        cluster.write_block("node3", export=name)
    for client in [cluster.connect_client("node3", name) for name in NAMES]:
        start_thread(lambda client=client: write_until_closed(client))
    time.sleep(10)
    free_bytes = cluster.read_json("disk list")[1]["free_bytes"]
    cluster.kill_nodes("node3")
    with ThreadPoolExecutor(len(NAMES)) as executor:
        labels = executor.map(lambda it: cluster.try_read_label("node1", it, 25), NAMES)
    blocked_count = sum(it != "data" for it in labels)
    check_promise(
        blocked_count == 0,
        f"{blocked_count} volumes serve no read; before the crash, node2 had {free_bytes=}",
    )
