"""One replica of the newest volume protects the name from a volume that is not its direct predecessor."""

import time

from harness.deployment import Deployment, read_store
from harness.verdicts import check_promise, register_case, require_condition


def recover_volume(cluster, volume_id, label):
    """Returns the new volume's id, once it has three replicas and holds `label`."""
    cluster.retry_cli(f"volume recover disk --id {volume_id} --yes --without-store")
    volume_id = cluster.show_volume()["id"]
    cluster.write_block("node1", label, f"disk:{volume_id}")
    return volume_id


@register_case("1", "2")
def store_returns_beside_original_volume(recovery_count):
    """After `recovery_count` recoveries without the store, the original's majority returns."""
    cluster = Deployment(7, {"wal_size": "8MiB"})
    volume_id = cluster.create_volume(size="16MiB")
    cluster.write_block("node1", "old")
    time.sleep(2)
    cluster.etcd.kill()
    for _ in range(int(recovery_count)):
        cluster.kill_nodes(*set(cluster.list_replica_hosts()) - {"node1"})
        time.sleep(3)
        volume_id = recover_volume(cluster, volume_id, "new")
    *other_hosts, survivor = cluster.list_replica_hosts()
    cluster.kill_nodes(*other_hosts)
    cluster.start_nodes("node2", "node3")
    cluster.start_etcd()
    require_condition(
        lambda: "rivals" in read_store()["catalog/volumes/disk"], 90, "the record"
    )
    time.sleep(3)
    labels = {it: cluster.try_read_label(it)[:7] for it in ("node2", survivor)}
    actions = [
        it["action"]
        for it in cluster.query_json("status", survivor)["problems"]
        if it["kind"] == "leftover_volume" and volume_id in it["action"]
    ]
    check_promise(
        "old" not in labels.values() and not actions,
        f"the plain name gave {labels}; for the newest volume, status advises {actions}",
    )
