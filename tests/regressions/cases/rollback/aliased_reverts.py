"""A peer that saw a disk only while it was in doubt detects a revert of the whole machine."""

import time

from harness.dev_cluster import DevCluster
from harness.disks import remove_runtime_markers, revert_snapshot, take_snapshot
from harness.processes import read_log
from harness.verdicts import check_promise, register_case, require_condition


@register_case("marker_kept", "marker_lost", "restarted")
def revert_after_alias(variant):
    """node3 shares a volume with node4 once that is in doubt, and runs during the revert.

    In `marker_lost`, node4 starts on its intact data directory without its markers.
    In `restarted`, it then restarts before node3 starts.
    """
    cluster = DevCluster(5)
    cluster.create_volume(nodes=["node2", "node3", "node4"], size="16MiB")
    cluster.write_block("node2", "old")
    time.sleep(2)
    cluster.kill_nodes("node3")
    cluster.stop_nodes("node4")
    node = cluster.nodes["node4"]
    machine_snapshot = take_snapshot(node.data_directory, node.state_directory)
    data_snapshot = take_snapshot(node.data_directory)
    cluster.start_nodes("node4")
    cluster.write_block("node2", "new")
    time.sleep(3)
    cluster.kill_nodes("node2", "node4")
    if variant == "marker_kept":
        revert_snapshot(data_snapshot)
    else:
        remove_runtime_markers(node.state_directory)
        node.state_directory.rename(cluster.directory / "lost_state")
        node.state_directory.mkdir()
    cluster.start_nodes("node4")
    require_condition(lambda: "stops voting" in read_log("node4"), 10, "the detection")
    if variant == "restarted":
        time.sleep(2)
        cluster.stop_nodes("node4")
        cluster.start_nodes("node4")
    cluster.start_nodes("node3")
    cluster.retry_cli("volume create other --size 16MiB --nodes node3,node4,node5")
    cluster.write_block("node3", export="other")
    time.sleep(5)
    cluster.stop_nodes("node1", "node4", "node5")
    revert_snapshot(machine_snapshot)
    cluster.start_nodes("node4")
    label = cluster.try_read_label("node3", timeout=10)
    check_promise(
        label != "old", f"the block that was acknowledged as 'new' is {label!r}"
    )
