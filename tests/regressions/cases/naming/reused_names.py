"""Earlier releases reused names. After the upgrade, status says how to end each conflict."""

import re
import time

from cases.naming.recovered_names import lose_majority, read_labels, wipe_etcd
from harness.deployment import Deployment, read_store
from harness.verdicts import check_promise, register_case, require_condition, wait_until

RUNNING_HOSTS = ("node1", "node4", "node5", "node6")


def upgrade_cluster(cluster, names=RUNNING_HOSTS):
    cluster.stop_nodes(*names)
    cluster.upgrade_nodes(*names)

    def is_migrated():
        store = read_store()
        return '"format_version":4' in store["identity"] and "repaired" in store

    require_condition(is_migrated, 60, "the migration of the store", 1)
    time.sleep(3)


def reuse_name(method, program="QVOL_0_2_0"):
    """Returns the upgraded cluster and the old id. The old volume's majority is down."""
    cluster = lose_majority(program=program)
    old_id = cluster.show_volume()["id"]
    if method == "recover":
        cluster.retry_cli("volume recover disk --yes")
    else:
        cluster.retry_cli(f"volume delete disk --id {old_id} --without-majority")
        cluster.create_volume(nodes=RUNNING_HOSTS[:3])
    cluster.write_block("node1", "new")
    cluster.wait_until_healthy()
    time.sleep(15)
    upgrade_cluster(cluster)
    check_name(cluster, "new")
    return cluster, old_id


def check_name(cluster, expected):
    labels = read_labels(cluster, "disk", 30)
    check_promise(set(labels.values()) == {expected}, f"the plain name gave {labels}")


def check_name_is_refused(cluster, names=None):
    names = names or filter(cluster.is_node_running, cluster.nodes)
    labels = {name: cluster.try_read_label(name, "disk", 30) for name in names}
    is_refused = all("several volumes" in label for label in labels.values())
    check_promise(is_refused, f"the plain name gave {labels}")


def find_delete_command(cluster, kind, volume_id):
    def search_status():
        problems = cluster.query_json("status").get("problems", [])
        text = " ".join(it["action"] for it in problems if it["kind"] == kind)
        return re.search(f"`qvol (volume delete disk --id {volume_id}[^`]*)`", text)

    match = wait_until(search_status, 20, 1)
    check_promise(match, f"status has no {kind} with a command for {volume_id}")
    return match[1]


@register_case("recover", "abandon")
def leftover_is_listed_and_deleted(method):
    cluster, old_id = reuse_name(method)
    cluster.start_nodes("node2")
    command = find_delete_command(cluster, "leftover_volume", old_id)
    check_name(cluster, "new")
    cluster.retry_cli(command)
    cluster.start_nodes("node3")
    cluster.retry_cli(find_delete_command(cluster, "leftover_volume", old_id))
    check_name(cluster, "new")
    assert not cluster.list_problem_kinds()


@register_case("recover", "abandon")
def old_majority_returns(method):
    """The name is refused whether or not the new volume and the store run."""
    cluster, old_id = reuse_name(method)
    new_hosts = cluster.list_replica_hosts()
    cluster.start_nodes("node2", "node3")
    command = find_delete_command(cluster, "name_conflict", old_id)
    time.sleep(15)
    check_name_is_refused(cluster)
    cluster.etcd.kill()
    cluster.kill_nodes(*new_hosts)
    time.sleep(5)
    check_name_is_refused(cluster)
    cluster.start_etcd()
    cluster.start_nodes(*new_hosts)
    cluster.retry_cli(command)
    check_name(cluster, "new")


@register_case("recover", "abandon")
def old_majority_returns_while_store_is_down(method):
    """The old volume's running hosts have not cached the conflict, and hold no replica of the new one."""
    cluster = lose_majority(program="QVOL_0_2_0")
    old_id = cluster.show_volume()["id"]
    if method == "recover":
        cluster.retry_cli("volume recover disk --yes")
        cluster.write_block("node1", "new")
        cluster.wait_until_healthy()
    else:
        cluster.retry_cli(f"volume delete disk --id {old_id} --without-majority")
        cluster.create_volume(nodes=RUNNING_HOSTS[1:])
    upgrade_cluster(cluster)
    cluster.etcd.kill()
    cluster.kill_nodes("node1")
    cluster.start_nodes("node2", "node3")
    assert cluster.try_read_label("node2", f"disk:{old_id}", 30) == "old"
    check_name_is_refused(cluster, ["node2", "node3"])


@register_case()
def store_is_wiped_while_new_volume_is_down():
    cluster, old_id = reuse_name("recover")
    new_hosts = cluster.list_replica_hosts()
    cluster.start_nodes("node2", "node3")
    find_delete_command(cluster, "name_conflict", old_id)
    time.sleep(15)
    wipe_etcd(cluster)
    cluster.kill_nodes(*new_hosts)
    cluster.start_etcd()
    require_condition(lambda: "repaired" in read_store(), 60, "the repair", 1)
    time.sleep(3)
    check_name_is_refused(cluster)


@register_case()
def commands_do_not_prefer_old_volume():
    """Only the old volume has a majority."""
    cluster, old_id = reuse_name("abandon")
    new_id = cluster.show_volume()["id"]
    cluster.start_nodes("node2", "node3")
    find_delete_command(cluster, "name_conflict", old_id)
    cluster.kill_nodes("node4", "node5")
    time.sleep(10)
    result = cluster.try_cli("volume uri disk --node node1 --format qemu")
    check_promise(
        result.returncode != 0 and new_id in result.text,
        f"`volume uri` says {result.text!r}",
    )
    problems = cluster.query_json("status")["problems"]
    actions = [it["action"] for it in problems if it["kind"] == "leftover_volume"]
    check_promise(new_id not in " ".join(actions), f"status advises {actions}")
    result = cluster.try_cli("volume delete disk --force")
    check_promise(
        result.returncode != 0 and old_id in result.text and new_id in result.text,
        f"a delete by the plain name says {result.text!r}",
    )
    assert cluster.try_read_label("node2", f"disk:{old_id}") == "old"


@register_case()
def operator_keeps_old_volume():
    """The kept volume opens without the store, and has alerts."""
    cluster, _ = reuse_name("recover")
    new_id = cluster.show_volume()["id"]
    cluster.start_nodes("node2", "node3")
    cluster.retry_cli(find_delete_command(cluster, "name_conflict", new_id))
    check_name(cluster, "old")
    cluster.wait_until_healthy()
    time.sleep(15)
    assert not cluster.list_problem_kinds()
    cluster.etcd.kill()
    cluster.stop_nodes(*cluster.nodes)
    cluster.start_nodes("node2", "node3")
    check_name(cluster, "old")
    cluster.kill_nodes("node3")
    series = b'qvol_volume_unavailable_seconds{volume="disk"}'
    has_alert = wait_until(
        lambda: series in cluster.call_api("GET", "/metrics", via="node2")[1], 20, 1
    )
    check_promise(has_alert, f"the kept volume has no majority, and {has_alert=}")


@register_case()
def new_volume_is_deleted_without_majority():
    """The delete ends the conflict, although the new volume's hosts are down."""
    cluster, _ = reuse_name("recover")
    new_id, new_hosts = cluster.show_volume()["id"], cluster.list_replica_hosts()
    cluster.start_nodes("node2", "node3")
    find_delete_command(cluster, "name_conflict", new_id)
    time.sleep(15)
    cluster.kill_nodes(*new_hosts)
    label = cluster.try_read_label("node2")
    assert label != "old", "the plain name opened the old volume before the delete"
    cluster.retry_cli(f"volume delete disk --id {new_id} --without-majority")
    time.sleep(5)
    wait_until(lambda: cluster.try_read_label("node2") == "old", 25, 1)
    label = cluster.try_read_label("node2")
    check_promise(label == "old", f"the plain name gave {label}")


@register_case()
def recovery_by_first_release():
    """Release 0.1.0 deleted the old volume on the hosts that answered."""
    cluster, _ = reuse_name("recover", "QVOL_OLD")
    cluster.start_nodes("node2", "node3")
    labels = read_labels(cluster, "disk", 30)
    check_promise("old" not in labels.values(), f"the plain name gave {labels}")


@register_case()
def name_that_was_freed_is_reserved():
    cluster = lose_majority(program="QVOL_0_2_0")
    old_id = cluster.show_volume()["id"]
    cluster.retry_cli(f"volume delete disk --id {old_id} --without-majority")
    upgrade_cluster(cluster)
    result = cluster.try_cli("volume create disk --size 1GiB")
    check_promise("reserved" in result.text, f"a create says {result.text!r}")


@register_case()
def chosen_name_with_id_suffix():
    """Its name has the form that a create now refuses, and another id."""
    cluster = Deployment(5, program="QVOL_0_2_0")
    cluster.volume_name = "disk.r-0123456789abcdef"
    cluster.create_volume(cluster.volume_name)
    cluster.write_block("node1")
    time.sleep(3)
    upgrade_cluster(cluster, cluster.nodes)
    cluster.run_cli(f"volume resize {cluster.volume_name} --size 2GiB")
    labels = [cluster.try_read_label("node5")]
    cluster.kill_nodes("node2", "node3")
    new_name = cluster.recover_volume()
    labels.append(cluster.try_read_label("node5"))
    check_promise(
        labels == ["data"] * 2 and new_name == f"disk.r-{cluster.show_volume()['id']}",
        f"{labels=}, {new_name=}",
    )
