"""A replica whose WAL writes fail still repairs the blocks that the others have lost."""

import time

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.processes import run_command
from harness.verdicts import check_promise, register_case


@register_case("no_spare", "with_spare", "host_dies", "control")
def only_intact_copy_on_failed_disk(variant):
    """Block 0 is corrupt on node2 and node3, and node1 can read it. With `host_dies`, node1 is killed after 30 s."""
    cluster = DevCluster(
        3 if variant == "no_spare" else 4,
        disk={"size": 700 * MIB},
        disk_nodes=["node1"],
    )
    cluster.create_volume(size="16MiB")
    client = cluster.connect_at_controller("node2")
    client.write_block(0)
    cluster.find_block("node1")
    time.sleep(2)
    if variant != "control":
        run_command("chattr", "+i", cluster.nodes["node1"].mapped_directory / "wal")
    for name in ("node2", "node3"):
        cluster.corrupt_block(name)
    client.write_block(1000)
    time.sleep(16)
    if variant == "host_dies":
        time.sleep(14)
        cluster.kill_nodes("node1")
    label = cluster.try_read_label("node2", timeout=35)
    cluster.try_cli("volume show disk")
    check_promise(label == "data", f"a read of block 0 gave {label}")
