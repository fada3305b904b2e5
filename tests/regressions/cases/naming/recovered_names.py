"""A plain name never opens the volume that `recover` replaced while a running host lists the new one."""

import shutil
import time

from harness.deployment import Deployment, read_store
from harness.verdicts import check_promise, log_message, register_case, wait_until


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


def check_old_volume_is_refused(cluster, stopped_count=3):
    """The store and the new volume's hosts stop. A host that lists it stays up, and the old hosts return."""
    log_message(read_store().get("catalog/volumes/disk"))
    new_id, hosts = cluster.show_volume()["id"], cluster.list_replica_hosts()
    cluster.kill_nodes(*hosts[:stopped_count])
    cluster.etcd.kill()
    witness = next(filter(cluster.is_node_running, cluster.nodes))
    assert cluster.show_volume(via=witness)["id"] == new_id
    cluster.start_nodes("node2", "node3")
    time.sleep(5)
    labels = {
        name: cluster.try_read_label(name, timeout=10)
        for name in ("node2", "node3", witness)
    }
    cluster.try_cli("status", via=witness)
    check_promise("old" not in labels.values(), f"the plain name gave {labels}")


@register_case("all_down", "one_up")
def recover_during_store_loss(variant):
    """etcd fails together with two hosts. It returns empty after `recover --without-store`.

    With `one_up`, one replica of the new volume keeps running.
    """
    cluster = lose_majority()
    wipe_etcd(cluster)
    time.sleep(6)
    cluster.retry_cli("volume recover disk --yes --without-store")
    cluster.write_block("node1", "new")
    cluster.start_etcd()
    time.sleep(40)
    check_old_volume_is_refused(cluster, 2 if variant == "one_up" else 3)


@register_case()
def recover_before_upgrade():
    cluster = lose_majority(program="QVOL_OLD")
    time.sleep(6)
    cluster.retry_cli("volume recover disk --yes")
    cluster.write_block("node1", "new")
    time.sleep(15)
    names = ("node1", "node4", "node5", "node6")
    cluster.upgrade_nodes(*names)
    time.sleep(30)
    check_old_volume_is_refused(cluster)


@register_case()
def wipe_after_recover():
    """node7 is down during `recover`, and is the first host to reach the empty store."""
    cluster = lose_majority(7)
    cluster.stop_nodes("node7")
    time.sleep(6)
    cluster.retry_cli("volume recover disk --yes")
    cluster.write_block("node1", "new")
    time.sleep(15)
    wipe_etcd(cluster)
    names = ("node1", "node4", "node5", "node6")
    cluster.stop_nodes(*names, "node7")
    cluster.start_etcd()
    cluster.start_nodes("node7")
    time.sleep(3)
    cluster.start_nodes(*names)
    time.sleep(45)
    check_old_volume_is_refused(cluster)


@register_case()
def recover_and_delete_before_upgrade():
    """No record shows the recovery, and the old volume's tombstone is that of a deletion."""
    cluster = lose_majority(program="QVOL_OLD")
    time.sleep(6)
    cluster.retry_cli("volume recover disk --yes")
    time.sleep(15)
    cluster.retry_cli("volume delete disk")
    cluster.upgrade_nodes("node1", "node4", "node5", "node6")
    # node1 knows of the deletion, so it must stop with the new volume.
    cluster.retry_cli("volume create disk --size 1GiB --nodes node1,node4,node5")
    cluster.write_block("node1", "new")
    assert wait_until(lambda: "migrated-tombstones" in read_store(), 40, 1)
    time.sleep(3)
    check_old_volume_is_refused(cluster)
