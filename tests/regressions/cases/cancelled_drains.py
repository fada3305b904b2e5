"""A cancelled drain stays cancelled."""

import time

from harness.deployment import Deployment, read_store
from harness.verdicts import check_promise, register_case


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
