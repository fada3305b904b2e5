"""A node refuses a file system that would hide its device's errors."""

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.verdicts import check_promise, register_case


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
    cluster.start_nodes("node1")
    [state] = cluster.read_json("disk list")[:1]
    check_promise(
        state["state"] != "up" and "data=journal" in state["error"], f"{state=}"
    )
    cluster.stop_nodes("node1")
    (disk.mount_point / "filler").unlink(missing_ok=True)
    disk.remount("data=ordered")
    cluster.start_nodes("node1")
    cluster.wait_until_healthy()
    check_promise(not (lines := cluster.search_logs("stops voting")), f"{lines=}")
