"""A name whose newest volume is on no running host is refused, and status ends that."""

import re
import shutil

from harness.deployment import Deployment
from harness.disks import remove_runtime_markers
from harness.processes import run_command
from harness.verdicts import check_promise, register_case, require_condition, wait_until


def check_name_conflict(cluster, new_id):
    label = cluster.try_read_label("node2")
    check_promise(label != "old", "the plain name opened the older volume")

    def find_command():
        text = cluster.try_cli("status", via="node2").text
        return re.search(f"`qvol (volume delete disk --id {new_id}[^`]*)`", text)

    match = wait_until(find_command, 15, 1)
    check_promise(match, f"status has no command that ends {label!r}")
    cluster.retry_cli(match[1], via="node2")
    is_open = wait_until(lambda: cluster.try_read_label("node2") == "old", 30, 1)
    check_promise(is_open, "the name is still refused")


@register_case()
def cold_restore_of_all_hosts():
    cluster = Deployment(3, {"wal_size": "4MiB"})
    cluster.create_volume()
    cluster.write_block("node3", "old")
    require_condition(
        lambda: cluster.show_volume()["writer"] is None, 10, "the writer's release"
    )
    cluster.stop_nodes(*cluster.nodes)
    directories = [cluster.directory / name for name in cluster.nodes]
    for directory in directories:
        run_command("cp", "-a", directory, directory.with_suffix(".backup"))
    cluster.start_nodes(*cluster.nodes)
    cluster.retry_cli("volume delete disk")
    new_id = cluster.create_volume()
    cluster.stop_nodes(*cluster.nodes)
    for node in cluster.nodes.values():
        remove_runtime_markers(node.state_directory)
    for directory in directories:
        shutil.rmtree(directory)
        directory.with_suffix(".backup").rename(directory)
    cluster.start_nodes(*cluster.nodes)
    check_name_conflict(cluster, new_id)
