"""A disk that was removed and added again is found after the loss of the table of disks."""

from harness.dev_cluster import DevCluster
from harness.verdicts import check_promise, register_case, wait_until


@register_case()
def table_is_lost():
    """Disk 0 is removed, and its path is still in the config. Its backup says that disk 2 is removed."""
    cluster = DevCluster(1, options="--disks 2")
    path = cluster.directory / "added"
    path.mkdir()
    cluster.run_cli(f"disk add node1 {path}")
    cluster.retry_cli("disk remove node1 2")
    cluster.retry_cli("disk remove node1 0")
    cluster.retry_cli(f"disk add node1 {path}")

    def list_states():
        return [it["state"] for it in cluster.query_json("disk list")]

    # The order in which the node reads the backups varies.
    for _ in range(5):
        cluster.stop_nodes("node1")
        next(cluster.nodes["node1"].state_directory.rglob("disks.json")).unlink()
        cluster.start_nodes("node1")
        is_open = wait_until(lambda: list_states() == ["up", "up"], 10)
        check_promise(is_open, cluster.try_cli("disk list").text.replace("\n", "; "))
