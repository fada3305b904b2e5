"""A node refuses a file system that would hide its device's errors."""

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.processes import read_log
from harness.verdicts import check_promise, register_case, wait_until


@register_case("ample", "full")
def ext4_with_data_journaling(variant):
    """With `data=journal`, ext4 accepts O_DIRECT and uses the page cache."""
    cluster = DevCluster(3, disk={"size": 300 * MIB}, disk_nodes=["node1"])
    cluster.create_volume()
    cluster.write_block("node1")
    cluster.stop_nodes("node1")
    disk = cluster.disks["node1"]
    if variant == "full":
        disk.fill_free_space()
    disk.remount("data=journal")
    cluster.start_nodes("node1", wait=False)
    has_exited = wait_until(lambda: not cluster.is_node_running("node1"), 20)
    log = read_log("node1")
    check_promise(has_exited and "data=journal" in log, f"{has_exited=}: {log[-300:]}")
    (disk.mount_point / "filler").unlink(missing_ok=True)
    disk.remount("data=ordered")
    cluster.start_nodes("node1")
    cluster.wait_until_healthy()
    check_promise(not (lines := cluster.search_logs("stops voting")), f"{lines=}")
