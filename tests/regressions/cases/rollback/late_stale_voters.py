"""A holder without a stamp takes part in the first takeover, and is slow while the others resync."""

import signal
import threading
import time

from harness.dev_cluster import DevCluster
from harness.disks import remove_runtime_markers, revert_snapshot, take_snapshot
from harness.verdicts import Skipped, check_promise, register_case


@register_case("late", "together")
def read_during_resync(variant):
    """node1 is 0.2 s late for each read. node3 starts with the others in `together`."""
    cluster = DevCluster(3, {"resync_max_rate": "1MiB", "resync_min_rate": "1MiB"})
    cluster.create_volume(size="16MiB")
    client = cluster.connect_at_controller("node2")
    client.write_block(3000, "old")
    time.sleep(1)
    cluster.kill_nodes("node3")
    time.sleep(5)
    node = cluster.nodes["node2"]
    cluster.signal_nodes(signal.SIGSTOP, "node2")
    snapshot = take_snapshot(node.data_directory, node.state_directory)
    cluster.signal_nodes(signal.SIGCONT, "node2")
    client.write(0, b"x" * (10 << 20))
    client.write_block(3000, "new")
    for _ in range(20):
        client.write_block(3001)
    cluster.kill_nodes("node2", "node1")
    revert_snapshot(snapshot)
    for node in cluster.nodes.values():
        remove_runtime_markers(node.state_directory)
    cluster.start_nodes("node1", "node2", *["node3"] * (variant == "together"))
    try:
        client = cluster.connect_client("node2")
    finally:
        # With that evidence, node1 alone is no majority, and the handshake times out.
        if cluster.search_logs("stops voting"):
            raise Skipped("node1 had stored node2's stamp")
    labels = [client.read_label(3000)]
    cluster.start_nodes(*["node3"] * (variant == "late"))
    for _ in range(10):
        time.sleep(0.4)
        cluster.signal_nodes(signal.SIGSTOP, "node1")
        timer = threading.Timer(0.2, cluster.signal_nodes, [signal.SIGCONT, "node1"])
        timer.start()
        labels.append(client.read_label(3000))
    timer.join()
    check_promise(set(labels) == {"new"}, f"the block 'new' reads as {labels}")
