"""A recovered volume has a name of its own, which never opens another volume."""

import shutil
import time

from harness.deployment import Deployment, read_store
from harness.verdicts import check_promise, register_case, require_condition


def wipe_etcd(cluster):
    cluster.etcd.kill()
    cluster.etcd.wait()
    shutil.rmtree(cluster.directory / "etcd")


def lose_majority(node_count=6, program="QVOL"):
    cluster = Deployment(node_count, program=program)
    cluster.create_volume()
    cluster.write_block("node1", "old")
    time.sleep(12)
    cluster.kill_nodes("node2", "node3")
    return cluster


def read_labels(cluster, export, timeout=6):
    names = filter(cluster.is_node_running, cluster.nodes)
    return {name: cluster.try_read_label(name, export, timeout) for name in names}


@register_case("store_down", "store_back")
def original_returns_after_two_recoveries(variant):
    """Both recoveries are in one store outage. No replica of the newest volume runs."""
    cluster = Deployment(7, {"wal_size": "8MiB"})
    cluster.create_volume(size="16MiB")
    cluster.write_block("node3", "old")
    time.sleep(2)
    cluster.etcd.kill()
    for _ in range(2):
        cluster.kill_nodes(*set(cluster.list_replica_hosts()) - {"node1"})
        new_name = cluster.recover_volume("--without-store")
        cluster.write_block("node1", "new")
        cluster.wait_until_healthy()
    assert new_name == f"disk.r-{cluster.show_volume()['id']}"
    new_hosts = cluster.list_replica_hosts()
    cluster.kill_nodes(*new_hosts)
    cluster.start_nodes("node2", "node3")
    if variant == "store_back":
        cluster.start_etcd()
    assert cluster.try_read_label("node2", "disk") == "old"
    labels = read_labels(cluster, new_name)
    check_promise("old" not in labels.values(), f"{new_name} gave {labels}")
    cluster.start_nodes(*new_hosts)
    for export, expected in [(new_name, "new"), ("disk", "old")]:
        labels = read_labels(cluster, export, 30)
        check_promise(set(labels.values()) == {expected}, f"{export} gave {labels}")


@register_case()
def recover_during_store_loss():
    """etcd fails together with two hosts. It returns empty after `recover --without-store`."""
    cluster = lose_majority()
    wipe_etcd(cluster)
    new_name = cluster.recover_volume("--without-store")
    cluster.start_etcd()
    require_condition(lambda: "repaired" in read_store(), 60, "the repair", 1)
    assert f"catalog/volumes/{new_name}" in read_store()
    result = cluster.try_cli("volume create disk --size 1GiB")
    check_promise(
        "already exists" in result.text,
        f"a create of the old name says {result.text!r}",
    )
