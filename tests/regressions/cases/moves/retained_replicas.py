"""A retained replica outlasts a time in which its host has the disk of another host, or an empty one."""

import shutil
import time

from cases.moves.drains import corrupt_copies_beside_dead_host
from harness.processes import run_command
from harness.verdicts import check_promise, register_case, require_condition, wait_until


def ask_retained_replica(cluster):
    for _ in range(3):
        label = cluster.try_read_label("node2")
        assert label != "data", "a member has an intact copy"
        time.sleep(1)


@register_case()
def host_starts_with_foreign_disk():
    """Only the retained replica on node1's own disk has an intact copy of the block."""
    cluster = corrupt_copies_beside_dead_host()
    cluster.start_cli("host drain node1", log_name="drain")
    require_condition(
        lambda: "retained to repair" in cluster.try_cli("volume show disk").text,
        200,
        "a retained replica",
        2,
    )

    path = cluster.nodes["node1"].data_directory
    own_path = path.rename(path.with_name("own"))
    cluster.stop_nodes("node4")
    run_command("cp", "-a", cluster.nodes["node4"].data_directory, path)
    cluster.start_nodes("node4", "node1")
    ask_retained_replica(cluster)

    cluster.stop_nodes("node1")
    shutil.rmtree(path)
    cluster.start_nodes("node1")
    ask_retained_replica(cluster)

    cluster.stop_nodes("node1")
    shutil.rmtree(path)
    own_path.rename(path)
    cluster.start_nodes("node1")
    is_repaired = wait_until(lambda: cluster.try_read_label("node2") == "data", 40)
    check_promise(is_repaired, cluster.try_cli("volume show disk").text)
