"""Repeated pauses cause no takeover loop, whatever their length, interval and host."""

import random
import signal
import time

from harness.dev_cluster import DevCluster
from harness.guest import Guest
from harness.verdicts import check_promise, register_case


@register_case("long_pause", "long_interval", "no_replica")
def takeovers_during_pauses(variant):
    """The guest's node pauses. `abrupt_pauses` is the control."""
    cluster = DevCluster(4)
    cluster.create_volume()
    name = "node4" if variant == "no_replica" else "node1"
    Guest(cluster.nodes[name].nbd_socket, interval=0.05)
    time.sleep(8)

    def pause_node():
        cluster.signal_nodes(signal.SIGSTOP, name)
        time.sleep(3.5 if variant == "long_pause" else 2)
        cluster.signal_nodes(signal.SIGCONT, name)
        time.sleep(5.5 if variant == "long_interval" else random.uniform(0.3, 1.5))

    pause_node()
    first_count = len(cluster.search_logs("controller on"))
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        pause_node()
    takeover_count = len(cluster.search_logs("controller on")) - first_count
    check_promise(takeover_count < 4, f"{takeover_count} takeovers in 60 s")
