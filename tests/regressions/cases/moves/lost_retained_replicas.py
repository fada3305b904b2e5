"""A disk that is gone can be removed although a config retains its replica."""

import shutil

from harness.dev_cluster import DevCluster
from harness.processes import create_directory
from harness.verdicts import check_promise, register_case, require_condition, wait_until

REFUSED = 5


def retain_replica_of_lost_disk():
    """Both other copies of a block are corrupt, so the move retains node3's replica."""
    cluster = DevCluster(5)
    cluster.create_volume(size="16MiB")
    cluster.retry_cli(f"disk add node3 {create_directory()}")
    for index in (0, 1):
        cluster.write_block("node1", index=index)
        for name in ("node1", "node2"):
            cluster.find_block(name, index=index)
    cluster.stop_nodes("node1", "node2", "node3")
    for name in ("node1", "node2"):
        cluster.corrupt_block(name)
    directory = cluster.nodes["node3"].data_directory
    shutil.rmtree(directory)
    directory.write_text("")
    cluster.start_nodes("node1", "node2", "node3")
    cluster.retry_cli("volume move disk --from node3 --to node4 --no-wait")
    require_condition(
        lambda: cluster.show_volume().get("retained_nodes"), 100, "the retention", 1
    )
    return cluster


def check_removal(cluster, command, expected_cause):
    """Only the option may give up the block."""

    def try_removal():
        result = cluster.try_cli(command)
        check_promise(result.returncode == REFUSED, result.text)
        return expected_cause in result.text

    require_condition(try_removal, 20, f"a refusal with {expected_cause=}")
    command += " --discard-last-copies"
    is_removed = wait_until(lambda: cluster.try_cli(command).returncode == 0, 30, 1)
    check_promise(is_removed, f"{command=} fails")


@register_case(timeout=300)
def removal_of_lost_disk():
    cluster = retain_replica_of_lost_disk()
    check_removal(cluster, "disk remove node3 0", "holds 1 replica")
    cluster.retry_cli("host ok-to-stop node3")


@register_case(timeout=300)
def removal_of_lost_host():
    cluster = retain_replica_of_lost_disk()
    cluster.kill_nodes("node3")
    check_removal(cluster, "host remove node3", "the former replica on node3")
    require_condition(
        lambda: cluster.show_volume().get("retained_nodes") == [], 60, "the release"
    )
