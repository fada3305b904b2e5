"""A repair of the store keeps a name from its former volumes, whichever host runs that repair."""

import time

from cases.naming.recovered_names import (
    check_old_volume_is_refused,
    lose_majority,
    wipe_etcd,
)
from harness.deployment import read_store
from harness.verdicts import check_promise, log_message, register_case

RUNNING_HOSTS = ("node1", "node4", "node5", "node6")


@register_case()
def wipe_after_delete_without_majority():
    """node7 is down during the delete and the create, and then repairs the store."""
    cluster = lose_majority(7)
    cluster.stop_nodes("node7")
    old_id = cluster.show_volume()["id"]
    cluster.retry_cli(f"volume delete disk --id {old_id} --without-majority")
    new_id = cluster.create_volume(nodes=RUNNING_HOSTS[:3])
    cluster.write_block("node1", "new")
    time.sleep(3)
    wipe_etcd(cluster)
    cluster.stop_nodes(*RUNNING_HOSTS)
    cluster.start_etcd()
    for names in [("node7",), RUNNING_HOSTS]:
        cluster.start_nodes(*names)
        time.sleep(3)
    time.sleep(25)
    keys = list(read_store())
    log_message(keys)
    assert "repaired" in keys
    cluster.kill_nodes(*RUNNING_HOSTS)
    cluster.etcd.kill()
    assert cluster.show_volume(via="node7")["id"] == new_id
    cluster.start_nodes("node2", "node3")
    time.sleep(5)
    names = ("node2", "node3", "node7")
    labels = {name: cluster.try_read_label(name, timeout=10) for name in names}
    is_recorded = f"catalog/abandoned/{old_id}" in keys
    check_promise(
        "old" not in labels.values(), f"the plain name gave {labels}; {is_recorded=}"
    )


@register_case()
def recovered_volume_is_recreated():
    """The recovered volume is deleted, and its name reused. No running host misses any step."""
    cluster = lose_majority()
    cluster.retry_cli("volume recover disk --yes")
    time.sleep(12)
    cluster.stop_nodes(*RUNNING_HOSTS)
    wipe_etcd(cluster)
    cluster.start_etcd()
    cluster.start_nodes(*RUNNING_HOSTS)
    time.sleep(15)
    log_message(read_store()["catalog/volumes/disk"])
    cluster.retry_cli("volume delete disk")
    cluster.retry_cli("volume create disk --size 1GiB")
    cluster.write_block("node1", "new")
    time.sleep(12)
    check_old_volume_is_refused(cluster)


@register_case()
def wipe_between_delete_and_create():
    """No record of the name lists the volume that `recover` replaced when the store is wiped."""
    cluster = lose_majority()
    cluster.retry_cli("volume recover disk --yes")
    time.sleep(12)
    cluster.retry_cli("volume delete disk")
    time.sleep(3)
    cluster.stop_nodes(*RUNNING_HOSTS)
    wipe_etcd(cluster)
    cluster.start_etcd()
    cluster.start_nodes(*RUNNING_HOSTS)
    cluster.retry_cli("volume create disk --size 1GiB")
    cluster.write_block("node1", "new")
    time.sleep(12)
    check_old_volume_is_refused(cluster)
