"""A disk that is gone can be removed although a config retains its replica."""

import shutil

from harness.dev_cluster import DevCluster
from harness.processes import create_directory
from harness.verdicts import check_promise, register_case, wait_until


@register_case(timeout=300)
def removal_of_lost_disk():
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
    wait_until(lambda: "is retained" in str(cluster.show_volume()), 100, 1)
    result = cluster.try_cli("disk remove node3 0")
    check_promise(result.returncode == 0, result.text)
