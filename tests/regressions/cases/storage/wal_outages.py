"""A disk whose writes keep failing loses its replicas."""

import time

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.processes import run_command
from harness.verdicts import check_promise, register_case, wait_until


@register_case()
def replace_delay_with_failed_disk():
    """The write to `other` makes node1 store a witness record."""
    cluster = DevCluster(
        5, {"replace_delay": "15s"}, disk={"size": 700 * MIB}, disk_nodes=["node1"]
    )
    cluster.create_volume(size="16MiB")
    cluster.write_block("node1")
    cluster.create_volume("other", ["node3", "node4", "node5"], "16MiB")
    time.sleep(12)
    run_command("chattr", "+i", *cluster.nodes["node1"].data_directory.iterdir())
    cluster.write_block("node4", export="other")
    is_replaced = wait_until(lambda: "node1" not in cluster.list_replica_hosts(), 49, 1)
    check_promise(is_replaced, "node1 is a member after 49 s, with replace_delay=15s")


@register_case()
def written_replica_on_failed_disk():
    """A replica that waits for the WAL is replaced long before the default `replace_delay`."""
    cluster = DevCluster(4, disk={"size": 700 * MIB}, disk_nodes=["node1"])
    cluster.create_volume(size="16MiB")
    with cluster.connect_at_controller() as client:
        run_command("chattr", "+i", cluster.nodes["node1"].data_directory / "wal")
        client.write_block(0)
    is_replaced = wait_until(lambda: "node1" not in cluster.list_replica_hosts(), 30, 1)
    check_promise(is_replaced, "node1 is a member 30 s after its write failed")
