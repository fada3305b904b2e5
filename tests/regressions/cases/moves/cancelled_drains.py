"""A cancelled drain stays cancelled."""

import time

from cases.naming.recovered_names import wipe_etcd
from harness.deployment import Deployment, read_store
from harness.verdicts import check_promise, register_case, require_condition, wait_until


@register_case()
def all_hosts_crash_after_cancel():
    """All hosts crash right after `drain --cancel`. One host starts 8 s late."""
    cluster = Deployment(4, {"resync_min_rate": "2MiB", "resync_max_rate": "2MiB"})
    cluster.create_volume()
    cluster.fill_volume("node1", 16)
    time.sleep(3)
    host = "node2" if cluster.get_reconciler() == "node3" else "node3"
    cluster.run_cli(f"host drain {host} --no-wait")
    time.sleep(0.3)
    cluster.run_cli(f"host drain {host} --cancel")
    cluster.kill_nodes(*cluster.nodes)
    assert f"intents/drain/{host}" not in read_store()
    cluster.start_nodes(*cluster.nodes.keys() - {host})
    time.sleep(8)
    cluster.start_nodes(host)
    time.sleep(15)
    is_draining = cluster.get_host(host)["is_draining"]
    hosts = cluster.list_replica_hosts()
    check_promise(
        not is_draining and host in hosts,
        f"{host} has {is_draining=}, and the volume has {hosts=}",
    )


@register_case()
def store_loss_without_witness_of_cancel():
    """Only the store and the drained host know of the cancellation, and both then fail.

    No running node has any evidence of it, so the drain resumes until that host returns.
    """
    cluster = Deployment(4)
    cluster.create_volume()
    # Without a target, the replica stays on node3.
    cluster.stop_nodes("node4")
    cluster.run_cli("host drain node3 --no-wait")
    time.sleep(3)
    cluster.stop_nodes("node1", "node2")
    cluster.run_cli("host drain node3 --cancel", via="node3")
    cluster.kill_nodes("node3")
    wipe_etcd(cluster)
    cluster.start_etcd()
    cluster.start_nodes("node1", "node2", "node4")
    require_condition(lambda: "policy" in read_store(), 45, "the restored policy", 1)
    cluster.start_nodes("node3")

    def is_cancelled():
        hosts = cluster.query_json("host list", via="node1")
        return not any(host["is_draining"] for host in hosts)

    check_promise(wait_until(is_cancelled, 30, 1), "the drain outlasts node3's return")
