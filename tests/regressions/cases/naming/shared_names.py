"""Two volumes have one name, and the store or a cache says that it means the older."""

import sqlite3
import time

from cases.naming.recovered_names import wipe_etcd
from cases.naming.reused_names import (
    check_name,
    check_name_is_refused,
    find_delete_command,
    reuse_name,
)
from harness.deployment import read_store
from harness.dev_cluster import DevCluster
from harness.verdicts import check_promise, register_case, require_condition

OLD_HOSTS, NEW_HOSTS = ("node1", "node2", "node3"), ("node4", "node5", "node6")


def restore_store(cluster, backup):
    backup.backup(sqlite3.connect(cluster.store["path"], timeout=30))


def delete_caches(cluster, names):
    for name in names:
        [path] = cluster.nodes[name].state_directory.rglob("catalog")
        path.unlink()


def create_on_hosts(cluster, hosts, label):
    """Runs only `hosts` on the present store, and returns the id of their new `disk`."""
    cluster.start_nodes(*hosts)
    volume_id = cluster.create_volume(nodes=hosts)
    cluster.write_block(hosts[0], label)
    time.sleep(3)
    cluster.stop_nodes(*hosts)
    return volume_id


def create_unlisted_volume():
    """Returns a stopped cluster whose store has lost the old `disk`, and a backup that lists it."""
    cluster = DevCluster(6)
    cluster.create_volume("other")
    time.sleep(3)
    cluster.stop_nodes(*cluster.nodes)
    first_backup = cluster.back_up_store()[1]
    create_on_hosts(cluster, OLD_HOSTS, "old")
    second_backup = cluster.back_up_store()[1]
    restore_store(cluster, first_backup)
    return cluster, second_backup


def create_namesakes():
    """Returns the stopped cluster, the new id, and a backup of the store that lists the old volume."""
    cluster, second_backup = create_unlisted_volume()
    return cluster, create_on_hosts(cluster, NEW_HOSTS, "new"), second_backup


def check_commands_are_refused(cluster, via):
    for command in (
        "volume delete disk",
        "volume resize disk --size 2GiB",
        "snapshot create disk first",
        "volume uri disk --format qemu",
    ):
        result = cluster.try_cli(command, via=via)
        check_promise(
            result.returncode != 0 and "--id" in result.text,
            f"`{command}` says {result.text!r}",
        )


@register_case("replica", "listing")
def commands_while_store_is_down(evidence):
    """The old hosts' caches list the old volume. Only node4 knows the new one."""
    cluster, _, _ = create_namesakes()
    store = sqlite3.connect(cluster.store["path"])
    store.execute("BEGIN EXCLUSIVE")
    store.execute("ALTER TABLE entries RENAME TO hidden_entries")
    if evidence == "listing":
        cluster.nodes["node4"].data_directory.rename(cluster.directory / "lost")
    else:
        delete_caches(cluster, ["node4"])
    cluster.start_nodes(*OLD_HOSTS, "node4")
    time.sleep(3)
    check_name_is_refused(cluster, OLD_HOSTS)
    check_commands_are_refused(cluster, "node2")


@register_case()
def duplicate_loses_its_last_host():
    """A second restore lists the old volume. The new one is reported once, and is then silent."""
    cluster, new_id, backup = create_namesakes()
    restore_store(cluster, backup)
    delete_caches(cluster, ["node4"])
    cluster.start_nodes(*OLD_HOSTS)
    time.sleep(3)
    cluster.start_nodes("node4")
    check_name_is_refused(cluster)
    query = "SELECT value FROM entries WHERE key = 'catalog/volumes/disk'"
    store = cluster.back_up_store()[0]
    require_condition(
        lambda: new_id in str(store.execute(query).fetchall()), 90, "the duplicate"
    )
    time.sleep(2)
    cluster.kill_nodes("node4")
    check_name_is_refused(cluster)
    check_commands_are_refused(cluster, "node2")
    cluster.retry_cli(find_delete_command(cluster, "name_conflict", new_id))
    time.sleep(2)
    check_name(cluster, "old")


@register_case()
def repair_lists_older_volume_of_earlier_release():
    """Neither volume has a creation time, and one replica of the new one runs."""
    cluster, _ = reuse_name("abandon")
    cluster.stop_nodes(*cluster.nodes)
    wipe_etcd(cluster)
    delete_caches(cluster, ["node1", "node4", "node5", "node6"])
    cluster.start_etcd()
    cluster.start_nodes("node2", "node3")
    require_condition(lambda: "repaired" in read_store(), 90, "the repair", 1)
    cluster.start_nodes("node4")
    time.sleep(3)
    check_name_is_refused(cluster)
