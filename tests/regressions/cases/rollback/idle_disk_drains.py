"""`disk drain` works beside a disk that has not returned from a power loss."""

import shutil

from harness.dev_cluster import DevCluster
from harness.disks import remove_runtime_markers
from harness.verdicts import check_promise, register_case


@register_case("node3", "node2")
def disk_fails_in_power_loss(drained_host):
    """No client asks for the volume, so its voters would wait for the disk for `replace_delay`."""
    cluster = DevCluster(4, options="--disks 2")
    cluster.create_volume(size="16MiB")
    cluster.write_block("node1")
    disks = {
        it["host"]: it for it in cluster.query_json("disk list") if it["replica_count"]
    }
    cluster.kill_nodes(*cluster.nodes)
    shutil.rmtree(disks["node3"]["path"])
    for node in cluster.nodes.values():
        node.arguments.remove("--format-if-empty")
        remove_runtime_markers(node.state_directory)
    cluster.start_nodes(*cluster.nodes)
    slot = disks[drained_host]["slot"]
    result = cluster.try_cli(f"disk drain {drained_host} {slot}", timeout=60)
    check_promise(result.returncode == 0, f"the drain ended with {result}")
    state = cluster.show_volume()["state"]
    check_promise(state != "unavailable", f"after the drain, the volume is {state}")
