"""A restore of the store does not revive a cancelled drain."""

import time

from harness.dev_cluster import DevCluster
from harness.verdicts import check_promise, register_case


@register_case()
def restore_after_cancel_and_crash():
    """The backup has the drain intent. The host is down during the restore."""
    cluster = DevCluster(4, {"resync_min_rate": "2MiB", "resync_max_rate": "2MiB"})
    cluster.create_volume()
    cluster.fill_volume("node1", 32)
    time.sleep(3)
    host = "node2" if cluster.get_reconciler() == "node3" else "node3"
    cluster.run_cli(f"host drain {host} --no-wait")
    time.sleep(3)
    store, backup = cluster.back_up_store()
    cluster.run_cli(f"host drain {host} --cancel")
    assert host in cluster.list_replica_hosts()
    time.sleep(12)
    cluster.kill_nodes(host)
    backup.backup(store)
    time.sleep(30)
    cluster.start_nodes(host)
    time.sleep(10)
    is_draining = cluster.get_host(host)["is_draining"]
    hosts = cluster.list_replica_hosts()
    check_promise(
        not is_draining and host in hosts,
        f"{host} has {is_draining=}, and the volume has {hosts=}",
    )
