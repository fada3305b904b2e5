"""Restarted members wait for the host of the last controller, so it must stand after it has resigned."""

import signal
import time

from harness.dev_cluster import DevCluster
from harness.nbd_client import WRITE
from harness.processes import start_thread
from harness.verdicts import check_promise, register_case

MEMBERS = ["node1", "node2", "node3"]
OTHERS = [f"node{index}" for index in range(4, 20)]


def create_cluster():
    """Each member of `disk` has 16 or more peers, without which no host counts as overloaded."""
    cluster = DevCluster(19, {"wal_size": "4MiB"})
    cluster.create_volume()
    for member in MEMBERS:
        for pair in zip(OTHERS[::2], OTHERS[1::2]):
            cluster.create_volume(f"{member}-{pair[0]}", [member, *pair])
    return cluster


def start_members(cluster):
    """Two pauses of 0.2 s stand for a busy CPU. Returns the time at which the members were ready."""

    def pause_members():
        for delay in (0.2, 6):
            time.sleep(delay)
            cluster.signal_nodes(signal.SIGSTOP, *MEMBERS)
            time.sleep(0.2)
            cluster.signal_nodes(signal.SIGCONT, *MEMBERS)

    cluster.start_nodes(*MEMBERS)
    start_thread(pause_members)
    return time.monotonic()


@register_case(core_count=2)
def blocked_write():
    cluster = create_cluster()
    client = cluster.connect_at_controller("node4")
    cluster.kill_nodes(*MEMBERS)
    client.send_request(WRITE, 0, bytes(4096))
    # A controller resigns after 5 s without a quorum.
    time.sleep(7)
    ready_time = start_members(cluster)
    assert client.receive_reply().errno == 0
    duration = time.monotonic() - ready_time
    check_promise(duration < 5, f"the write ended {duration:.1f} s after the return")


@register_case(core_count=2)
def later_write():
    cluster = create_cluster()
    with cluster.connect_at_controller("node4"):
        pass
    # Until node4 has ended its session, which would ask for the volume at once.
    time.sleep(12)
    cluster.kill_nodes(*MEMBERS)
    time.sleep(7)
    ready_time = start_members(cluster)
    time.sleep(6)
    cluster.write_block("node4")
    duration = time.monotonic() - ready_time
    check_promise(duration < 10, f"the write ended {duration:.1f} s after the return")
