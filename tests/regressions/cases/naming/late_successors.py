"""A running host that knows of a recovery protects the name, whenever it has started."""

import time

from harness.deployment import Deployment
from harness.verdicts import check_promise, register_case


@register_case()
def one_replica_after_two_recoveries():
    """The store stays down, and one replica of the newest volume keeps running."""
    cluster = Deployment(7)
    cluster.create_volume()
    cluster.write_block("node3", "old")
    time.sleep(2)
    cluster.etcd.kill()
    for _ in range(2):
        cluster.kill_nodes(*set(cluster.list_replica_hosts()) - {"node1"})
        cluster.retry_cli("volume recover disk --yes --without-store")
        cluster.write_block("node1", "new")
        cluster.wait_until_healthy()
    time.sleep(2)
    *stopped_hosts, host = cluster.list_replica_hosts()
    cluster.kill_nodes(*stopped_hosts)
    cluster.start_nodes("node2", "node3")
    time.sleep(5)
    labels = {name: cluster.try_read_label(name)[:7] for name in ("node2", host)}
    cluster.try_cli("status", via="node2")
    check_promise("old" not in labels.values(), f"the plain name gave {labels}")
