"""Repeated pauses of a host do not cause repeated takeovers, even after a first failover."""

import random
import signal
import time

from harness.dev_cluster import DevCluster
from harness.guest import Guest
from harness.verdicts import check_promise, register_case


@register_case("abrupt", "one_long_pause")
def pauses_after_a_takeover(variant):
    """node1 pauses for 2 s repeatedly. `one_long_pause` first increases the pauses gradually, and adds one of 4 s."""
    cluster = DevCluster()
    cluster.create_volume()
    Guest(cluster.nodes["node1"].nbd_socket, interval=0.05)
    time.sleep(8)

    def pause_node(seconds):
        cluster.signal_nodes(signal.SIGSTOP, "node1")
        time.sleep(seconds)
        cluster.signal_nodes(signal.SIGCONT, "node1")
        time.sleep(random.uniform(0.3, 1.5))

    if variant != "abrupt":
        for step in range(1, 9):
            pause_node(step / 4)
    pause_node(4 if variant == "one_long_pause" else 2)
    first_count = len(cluster.search_logs("controller on"))
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        pause_node(2)
    takeover_count = len(cluster.search_logs("controller on")) - first_count
    check_promise(takeover_count < 4, f"{takeover_count} takeovers in 60 s")
