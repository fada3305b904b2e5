"""A running host that knows the newest volume of a name protects it from an intermediate one."""

import time

from harness.deployment import Deployment, read_store
from harness.verdicts import check_promise, register_case, require_condition


@register_case(timeout=330)
def majority_of_first_recovery_returns():
    """After three recoveries without the store, one replica of the newest volume runs."""
    cluster = Deployment(10)
    cluster.run_cli("host drain node10")
    volume_id = cluster.create_volume()
    cluster.write_block("node3", "write0")
    time.sleep(2)
    cluster.etcd.kill()
    lost_hosts = []
    for index in range(3):
        lost_hosts.append(sorted(set(cluster.list_replica_hosts()) - {"node1"}))
        cluster.kill_nodes(*lost_hosts[-1])
        time.sleep(3)
        cluster.retry_cli(f"volume recover disk --id {volume_id} --yes --without-store")
        volume_id = cluster.show_volume()["id"]
        cluster.write_block("node10", f"write{index + 1}")
        cluster.wait_until_healthy()
    time.sleep(2)
    hosts = cluster.list_replica_hosts()
    survivor = hosts[-1]
    cluster.kill_nodes(*{*hosts, "node10"} - {survivor})
    cluster.start_nodes(*lost_hosts[1])
    time.sleep(5)
    labels = {it: cluster.try_read_label(it)[:7] for it in (lost_hosts[1][0], survivor)}
    check_promise("write1" not in labels.values(), f"the plain name gave {labels}")
    cluster.start_etcd()
    require_condition(
        lambda: "rivals" in read_store()["catalog/volumes/disk"], 90, "the record"
    )
    time.sleep(3)
    actions = [
        it["action"]
        for it in cluster.query_json("status")["problems"]
        if it["kind"] == "leftover_volume" and volume_id in it["action"]
    ]
    check_promise(not actions, f"for the newest volume, status advises {actions}")
