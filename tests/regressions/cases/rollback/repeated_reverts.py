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


@register_case()
def witness_of_earlier_revert_answers_first():
    """node4 is reverted twice. node1 saw only the votes that the first revert took, and node5 the later ones.

    The volumes have continued since the first, so node1's evidence costs no replica.
    """
    cluster = DevCluster(5)
    node = cluster.nodes["node4"]
    cluster.create_volume(nodes=["node2", "node3", "node4"], size="16MiB")
    cluster.create_volume("other", ["node1", "node4", "node5"], size="16MiB")

    def lose_writes(witness, write_blocks):
        cluster.stop_nodes("node4")
        snapshot = take_snapshot(node.data_directory, node.state_directory)
        cluster.start_nodes("node4")
        write_blocks()
        cluster.write_block(witness, export="other")
        time.sleep(3)
        cluster.kill_nodes(*filter(cluster.is_node_running, cluster.nodes))
        revert_snapshot(snapshot)

    cluster.kill_nodes("node2", "node3", "node5")
    lose_writes("node1", lambda: None)
    cluster.start_nodes("node2", "node3", "node4", "node5")
    cluster.write_block("node2", "old", export="disk")
    cluster.write_block("node5", export="other")
    time.sleep(3)
    cluster.kill_nodes("node3")
    lose_writes("node5", lambda: cluster.write_block("node2", "new", export="disk"))
    for names in (["node1", "node4"], ["node5"]):
        cluster.start_nodes(*names)
        time.sleep(3)
    assert "before host node1 showed that" in read_log("node4")
    cluster.start_nodes("node3")
    label = cluster.try_read_label("node3", "disk", timeout=10)
    check_promise(
        label != "old", f"the block that was acknowledged as 'new' is {label!r}"
    )
    cluster.start_nodes("node2")
    label = cluster.connect_client("node3", "disk", timeout=40).read_label(0)
    check_promise(label == "new", f"with all hosts up, the block reads as {label!r}")
