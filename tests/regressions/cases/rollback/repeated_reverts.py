"""A disk that a witness has disqualified stays so after a second revert to the same snapshot."""

import time

from harness.dev_cluster import DevCluster
from harness.disks import revert_snapshot, take_snapshot
from harness.processes import read_log
from harness.verdicts import check_promise, register_case, require_condition


@register_case("machine", "after_restore")
def second_revert(variant):
    """node3 shares a volume with node4 between the reverts, and runs during the second.

    In `after_restore`, the first revert covers only the data directory.
    """
    cluster = DevCluster(5)
    cluster.create_volume(nodes=["node2", "node3", "node4"], size="16MiB")
    cluster.create_volume("other", ["node1", "node2", "node4"], size="16MiB")
    cluster.write_block("node2", "old")
    time.sleep(2)
    cluster.kill_nodes("node3")
    cluster.stop_nodes("node4")
    node = cluster.nodes["node4"]
    snapshots = {
        "machine": take_snapshot(node.data_directory, node.state_directory),
        "data_directory": take_snapshot(node.data_directory),
    }
    cluster.start_nodes("node4")
    cluster.write_block("node2", "new")
    cluster.write_block("node1", export="other")
    time.sleep(3)
    cluster.kill_nodes("node2", "node4")
    revert_snapshot(
        snapshots["data_directory" if variant == "after_restore" else "machine"]
    )
    cluster.start_nodes("node4")
    require_condition(lambda: "stops voting" in read_log("node4"), 10, "the detection")
    cluster.start_nodes("node3")
    cluster.retry_cli("volume create third --size 16MiB --nodes node3,node4,node5")
    cluster.write_block("node3", export="third")
    time.sleep(5)
    cluster.stop_nodes("node1", "node4", "node5")
    revert_snapshot(snapshots["machine"])
    cluster.start_nodes("node4")
    label = cluster.try_read_label("node3", timeout=10)
    check_promise(
        label != "old", f"the block that was acknowledged as 'new' is {label!r}"
    )
