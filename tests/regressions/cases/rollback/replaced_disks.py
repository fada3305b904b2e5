"""The removal of a disk blocks neither the backups of a whole cluster, nor a host that joins again."""

import shutil

from harness.deployment import Deployment
from harness.disks import remove_runtime_markers
from harness.processes import run_command
from harness.verdicts import check_promise, register_case, wait_until


def replace_disk(cluster, name):
    """Replaces disk 0 while the node serves, and returns the new disk's path."""
    path = cluster.nodes[name].data_directory.with_name("new")
    path.mkdir()
    cluster.run_cli(f"disk add {name} {path}")
    cluster.run_cli(f"disk drain {name} 0")
    cluster.retry_cli(f"disk remove {name} 0")
    return path


def count_open_disks(cluster):
    return sum(disk["state"] == "up" for disk in cluster.query_json("disk list"))


@register_case()
def cluster_restore_after_disk_replacement():
    """Each host replaces its disk after the backups, which are later restored onto the new disks."""
    cluster = Deployment()
    cluster.create_volume()
    cluster.write_block("node1", "old")
    cluster.stop_nodes(*cluster.nodes)
    for node in cluster.nodes.values():
        path = node.data_directory
        run_command("cp", "-a", path, path.with_name("backup"))
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_for_hosts()
    paths = {name: replace_disk(cluster, name) for name in cluster.nodes}
    cluster.stop_nodes(*cluster.nodes)

    for name, path in paths.items():
        shutil.rmtree(path)
        path.with_name("backup").rename(path)
        state_directory = cluster.nodes[name].state_directory
        remove_runtime_markers(state_directory)
        for marker_path in list(state_directory.rglob("*.marker")):
            marker_path.unlink()
    cluster.start_nodes(*cluster.nodes)
    is_open = wait_until(lambda: count_open_disks(cluster) == 3, 20)
    check_promise(is_open, f"the disks are {cluster.query_json('disk list')}")
    for name in cluster.nodes:
        cluster.retry_cli(f"host declare-exact {name}")
    label = cluster.try_read_label("node1", timeout=20)
    check_promise(label == "old", f"a read gave {label=}")


@register_case()
def rejoin_after_disk_replacement():
    """The host keeps its `state_directory`."""
    cluster = Deployment(4)
    path = replace_disk(cluster, "node4")
    cluster.run_cli("host drain node4")
    cluster.stop_nodes("node4")
    cluster.retry_cli("host remove node4")
    for name in ("credentials", "data", path.name):
        shutil.rmtree(path.with_name(name))
    cluster.join_host("node4")
    run_command(*cluster.build_host_command("node4", "format"))
    cluster.start_nodes("node4", wait=False)
    is_open = wait_until(lambda: count_open_disks(cluster) == 4, 20)
    check_promise(is_open, f"the disks are {cluster.query_json('disk list')}")
