"""Hosts with thousands of replicas keep serving and creating volumes."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import READ
from harness.verdicts import check_promise, register_case

BLOCKED_VOLUME_COUNT = 1200


def start_cluster_on_two_cores(node_count):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    return DevCluster(node_count)


@register_case(timeout=420, core_count=2)
def creates_on_healthy_hosts():
    cluster = start_cluster_on_two_cores(3)
    for index in range(6):
        command = f"volume create batch{index} --size 1GiB --count 1000"
        result = cluster.try_cli(command, timeout=30)
        check_promise(
            result.returncode == 0,
            f"batch {index} gave returncode={result.returncode}: {result.text[-200:]!r}",
        )


@register_case(timeout=420, core_count=2)
def healthy_volume_beside_blocked_ones():
    """Each volume without a majority has 128 reads of 28 KiB queued on node1."""
    cluster = start_cluster_on_two_cores(5)
    cluster.create_volume()
    healthy_client = cluster.connect_client()
    healthy_client.socket.settimeout(10)
    command = "volume create vm --generate-name --size 1GiB --count 200 --nodes node1,node4,node5"
    names, deadline = [], time.monotonic() + 60
    # Busy hosts refuse a part of a batch, as in `creates_on_healthy_hosts`.
    while len(names) < BLOCKED_VOLUME_COUNT and time.monotonic() < deadline:
        output = cluster.try_cli(command, timeout=30).stdout
        names += [it for it in output.split() if it.startswith("vm.")]
    check_promise(len(names) >= BLOCKED_VOLUME_COUNT, f"created {len(names)} volumes")
    try:
        with ThreadPoolExecutor(200) as pool:
            clients = list(
                pool.map(lambda it: cluster.connect_client("node1", it, 20), names)
            )
        cluster.kill_nodes("node4", "node5")
        for client in clients:
            reads = (
                client.encode_request(READ, it << 15, 28 << 10) for it in range(128)
            )
            client.socket.sendall(b"".join(reads))
            time.sleep(0.002)
        time.sleep(3)
        outcome = healthy_client.try_request(READ, 0, MIB)
    except OSError as error:
        outcome = f"no result, because another client got {error!r}"
    check_promise(
        outcome == "done", f"a read of 1 MiB on a healthy volume gave {outcome}"
    )
