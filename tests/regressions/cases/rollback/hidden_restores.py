"""A restored copy that stays beside one tombstone can be recovered while its third voter is dead."""

import time

from harness.dev_cluster import DevCluster
from harness.disks import remove_runtime_markers, revert_snapshot, take_snapshot
from harness.verdicts import check_promise, register_case, require_condition


@register_case()
def third_voter_is_dead():
    """node3 has the tombstone."""
    cluster = DevCluster(5)
    volume_id = cluster.create_volume(size="16MiB")
    cluster.write_block("node1")
    node = cluster.nodes["node1"]
    cluster.stop_nodes("node1")
    copies = take_snapshot(node.data_directory)
    cluster.start_nodes("node1")
    cluster.wait_until_healthy()
    cluster.retry_cli("volume delete disk")
    require_condition(
        lambda: len(cluster.search_logs("deleting a replica")) == 3, 20, "the deletion"
    )
    cluster.stop_nodes("node1", "node2")
    revert_snapshot(copies)
    remove_runtime_markers(node.state_directory)
    for marker_path in list(node.state_directory.rglob("*.marker")):
        marker_path.unlink()
    cluster.start_nodes("node1")
    time.sleep(13)
    cluster.recover_volume(f"--id {volume_id} --from node1")
    label = cluster.try_read_label("node1")
    check_promise(label == "data", f"the recovered volume has {label=}")
