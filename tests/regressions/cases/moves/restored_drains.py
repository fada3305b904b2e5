"""A restore of the store does not revive a cancelled drain."""

import signal
import time

from harness.dev_cluster import DevCluster
from harness.verdicts import check_promise, register_case, require_condition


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


@register_case()
def restore_immediately_after_cancel():
    """The intent is back before the reconciler, which is paused, has seen its removal."""
    cluster = DevCluster(4, {"resync_min_rate": "2MiB", "resync_max_rate": "2MiB"})
    reconciler = cluster.get_reconciler()
    members = sorted(cluster.nodes.keys() - {reconciler})
    via, _, host = members
    cluster.create_volume(nodes=members)
    cluster.fill_volume(via, 24)
    cluster.run_cli(f"host drain {host} --no-wait")
    require_condition(
        lambda: reconciler in cluster.list_replica_hosts(), 10, "the move"
    )
    time.sleep(0.2)
    store, backup = cluster.back_up_store()
    # The reconciler must not be paused while it holds SQLite's lock.
    store.execute("BEGIN EXCLUSIVE")
    cluster.signal_nodes(signal.SIGSTOP, reconciler)
    time.sleep(0.05)
    store.rollback()
    cluster.run_cli(f"host drain {host} --cancel", via=via)
    backup.backup(store)
    cluster.signal_nodes(signal.SIGCONT, reconciler)
    time.sleep(18)
    hosts = sorted(cluster.list_replica_hosts())
    check_promise(hosts == members, f"the volume on {members} has {hosts=}")
