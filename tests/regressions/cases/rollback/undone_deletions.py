"""The restore of a whole cluster brings back a volume that was deleted after the backups."""

import shutil
import time

from harness.deployment import Deployment
from harness.disks import remove_runtime_markers
from harness.nbd_client import HandshakeRefused, NbdClient
from harness.processes import run_command
from harness.verdicts import check_promise, register_case, require_condition, wait_until

MEMBERS = ("node1", "node2", "node3")


def back_up_members(cluster, members=MEMBERS):
    cluster.write_block("node1", "old")
    cluster.stop_nodes(*MEMBERS)
    for node in map(cluster.nodes.get, members):
        run_command("cp", "-a", node.data_directory, f"{node.data_directory}.backup")
    cluster.start_nodes(*MEMBERS)


def restore_members(cluster, members=MEMBERS):
    """Leaves every node stopped."""
    cluster.stop_nodes(*cluster.nodes)
    for node in map(cluster.nodes.get, members):
        shutil.rmtree(node.data_directory)
        shutil.move(f"{node.data_directory}.backup", node.data_directory)
        remove_runtime_markers(node.state_directory)
        for marker_path in list(node.state_directory.rglob("*.marker")):
            marker_path.unlink()


def declare_members_exact(cluster):
    cluster.start_nodes(*MEMBERS)
    cluster.wait_for_hosts(3)
    for name in MEMBERS:
        cluster.retry_cli(f"host declare-exact {name}")
    cluster.wait_until_healthy()


def delete_with_new_member(cluster, restart_count=0):
    """Leaves a tombstone on node4, which has no backup. Each restart raises its epoch."""
    cluster.add_machine("node4")
    cluster.write_config()
    cluster.join_host("node4")
    cluster.start_nodes("node4")
    cluster.wait_for_hosts()
    for _ in range(restart_count):
        cluster.restart_nodes(*MEMBERS)
        cluster.write_block("node1", "undone")
    cluster.retry_cli("volume move disk --from node3 --to node4")
    cluster.retry_cli("volume delete disk")
    time.sleep(12)


def restore_with_earlier_release():
    """Returns the upgraded cluster, in which node4 has just started, and the export."""
    cluster = Deployment(3, program="QVOL_011C162")
    export = f"disk:{cluster.create_volume(size='16MiB')}"
    back_up_members(cluster)
    delete_with_new_member(cluster, restart_count=8)
    restore_members(cluster)
    declare_members_exact(cluster)
    cluster.upgrade_nodes(*MEMBERS)
    cluster.write_block("node1", "new")
    cluster.start_nodes("node4")
    return cluster, export


def delete_without_controller():
    """Returns a cluster in which the dead node3 had the controller, and has missed the deletion."""
    cluster = Deployment(3)
    cluster.create_volume(size="16MiB")
    with cluster.connect_at_controller("node3"):
        pass
    cluster.kill_nodes("node3")
    cluster.retry_cli("volume delete disk --force", via="node1")
    return cluster


def try_read_label(path, export):
    try:
        with NbdClient(path, export, 10) as client:
            return client.read_label(0)
    except (HandshakeRefused, OSError) as error:
        return repr(error)


@register_case()
def host_without_backup_starts_first():
    """node4 starts before `declare-exact`. The restored replicas may be in doubt, but must stay."""
    cluster = Deployment(3)
    cluster.create_volume(size="16MiB")
    back_up_members(cluster)
    delete_with_new_member(cluster)
    restore_members(cluster)
    earlier_count = len(cluster.search_logs("deleting a replica"))

    def count_deletions():
        return len(cluster.search_logs("deleting a replica")) - earlier_count

    cluster.start_nodes(*cluster.nodes)
    deletion_count = wait_until(count_deletions, 30)
    check_promise(deletion_count == 0, f"after the restore, {deletion_count=}")
    volume_id = cluster.show_volume()["id"]
    cluster.recover_volume(f"--id {volume_id} --from node1")
    label = cluster.try_read_label("node1")
    check_promise(label == "old", f"the recovered volume has {label=}")
    cluster.retry_cli(f"volume delete disk --id {volume_id} --without-majority")
    cluster.wait_until_healthy()
    has_no_problem = wait_until(lambda: not cluster.list_problem_kinds(), 20)
    check_promise(has_no_problem, f"status lists {cluster.list_problem_kinds()}")


@register_case()
def two_copies_beside_tombstone():
    """node3 has no backup. A recovery from node1 must leave the copy on node2."""
    cluster = Deployment(3)
    volume_id = cluster.create_volume(size="16MiB")
    back_up_members(cluster, MEMBERS[:2])
    cluster.wait_until_healthy()
    cluster.retry_cli("volume delete disk")
    require_condition(
        lambda: len(cluster.search_logs("deleting a replica")) == 3, 20, "the deletion"
    )
    restore_members(cluster, MEMBERS[:2])
    cluster.start_nodes(*MEMBERS)
    for name in MEMBERS[:2]:
        cluster.volume_name = "disk"
        cluster.recover_volume(f"--id {volume_id} --from {name}")
        label = cluster.try_read_label(name)
        check_promise(label == "old", f"the copy on {name} has {label=}")
        has_deleted = wait_until(
            lambda: len(cluster.search_logs("deleting a replica")) > 3, 3
        )
        check_promise(not has_deleted, f"the recovery from {name} deleted a copy")


@register_case()
def restore_while_store_is_down():
    """node3 has no backup, and keeps its tombstone for as long as the store is down."""
    cluster = Deployment(3)
    cluster.create_volume(size="16MiB")
    back_up_members(cluster, MEMBERS[:2])
    cluster.wait_until_healthy()
    cluster.retry_cli("volume delete disk")
    require_condition(
        lambda: len(cluster.search_logs("deleting a replica")) == 3, 20, "the deletion"
    )
    restore_members(cluster, MEMBERS[:2])
    cluster.etcd.kill()
    cluster.start_nodes(*MEMBERS[:2])
    for name in MEMBERS[:2]:
        cluster.retry_cli(f"host declare-exact {name}")
    cluster.write_block("node1", index=1)
    cluster.start_nodes("node3")
    cluster.wait_for_hosts()
    is_healthy = wait_until(lambda: cluster.show_volume().get("state") == "healthy", 80)
    check_promise(is_healthy, cluster.try_cli("volume show disk").text)
    verdict = cluster.query_json("host ok-to-stop node1 node2")
    volumes = [it["volume"] for it in verdict["blockers"]]
    check_promise(not verdict["is_ok"] and "disk" in volumes, f"{verdict=}")


@register_case()
def machines_are_reverted_while_store_is_down():
    """As above, but the backups include the markers, so no `declare-exact` raises the epoch."""
    cluster = Deployment(3)
    cluster.create_volume(size="16MiB")
    cluster.write_block("node1", "old")
    cluster.stop_nodes(*MEMBERS)
    nodes = [cluster.nodes[name] for name in MEMBERS[:2]]
    directories = [
        path for it in nodes for path in (it.data_directory, it.state_directory)
    ]
    for directory in directories:
        run_command("cp", "-a", directory, f"{directory}.backup")
    cluster.start_nodes(*MEMBERS)
    cluster.wait_until_healthy()
    cluster.retry_cli("volume delete disk")
    require_condition(
        lambda: len(cluster.search_logs("deleting a replica")) == 3, 20, "the deletion"
    )
    cluster.stop_nodes(*MEMBERS)
    for directory in directories:
        shutil.rmtree(directory)
        shutil.move(f"{directory}.backup", directory)
    for node in nodes:
        remove_runtime_markers(node.state_directory)
    cluster.etcd.kill()
    cluster.start_nodes(*MEMBERS[:2])
    cluster.write_block("node1", index=1)
    cluster.start_nodes("node3")
    cluster.wait_for_hosts()
    is_listed = wait_until(lambda: cluster.read_json("volume list"), 10)
    check_promise(is_listed, "a volume that serves is not listed")


@register_case()
def restored_copy_beside_two_dead_voters():
    """Only node4, which has no backup, and the store know the deletion."""
    cluster = Deployment(3)
    volume_id = cluster.create_volume(size="16MiB")
    back_up_members(cluster, MEMBERS[:1])
    cluster.wait_until_healthy()
    delete_with_new_member(cluster)
    restore_members(cluster, MEMBERS[:1])
    cluster.start_nodes("node1", "node4")
    cluster.wait_for_hosts(2)
    # The recovery must not succeed only because it precedes node1's reaction to the deletion.
    time.sleep(13)
    options = f"--id {volume_id} --from node1"
    is_recovered = wait_until(
        lambda: cluster.try_recover_volume(options).returncode == 0, 60, 1
    )
    check_promise(is_recovered, "the restored copy cannot be recovered")
    label = cluster.try_read_label("node1")
    check_promise(label == "old", f"the recovered volume has {label=}")


@register_case()
def missed_deletion_beside_silent_voter():
    """node3 has the controller, and misses the deletion. Its copy then waits for node2."""
    cluster = delete_without_controller()
    cluster.kill_nodes("node2")
    # A config of the deleting controller may still be queued for node3, which would then obey it.
    cluster.restart_nodes("node1")
    cluster.start_nodes("node3")

    def find_action():
        problems = cluster.query_json("status", "node1").get("problems", [])
        leftovers = (it for it in problems if it["kind"] == "leftover_volume")
        return next((it["action"] for it in leftovers), None)

    action = wait_until(find_action, 40)
    check_promise(action and "start node2" in action, f"status advises {action=}")
    result = cluster.retry_cli(action.split("`")[1].removeprefix("qvol "), via="node1")
    check_promise("reserved" not in result.text, result.text)
    require_condition(
        lambda: not any(it["replica_count"] for it in cluster.read_json("disk list")),
        20,
        "the deletion of the copy",
    )


@register_case()
def missed_deletion_beside_replaced_disk():
    """node2 no longer has the tombstone, so the copy on node3 stays. It must block no maintenance."""
    cluster = delete_without_controller()
    (cluster.directory / "second").mkdir()
    cluster.retry_cli(f"disk add node2 {cluster.directory}/second", via="node1")
    cluster.retry_cli("disk remove node2 0", via="node1")
    # As above, this drops what node1 has queued for node3.
    cluster.restart_nodes("node1")
    cluster.start_nodes("node3")
    is_leftover = wait_until(
        lambda: (
            "leftover_volume" in cluster.list_problem_kinds()
            and cluster.try_cli("host ok-to-stop node3").returncode == 0
        ),
        30,
    )
    check_promise(is_leftover, f"status lists {cluster.list_problem_kinds()}")
    removal = cluster.try_cli("host remove node3")
    check_promise(removal.returncode != 0, removal.text)


@register_case()
def declaration_by_earlier_release():
    """011c162 does not raise the epoch in `declare-exact`, so the tombstone's is the higher one."""
    cluster, _ = restore_with_earlier_release()
    time.sleep(1)
    cluster.kill_nodes(*MEMBERS)
    for name in MEMBERS:
        cluster.start_nodes(name)
        time.sleep(5)
    label = cluster.try_read_label("node1", timeout=15)
    check_promise(label == "new", f"a read gave {label=}")


@register_case()
def guest_on_host_with_tombstone():
    """As above, but the members keep their epoch, and a guest on node4 names the volume's id."""
    cluster, export = restore_with_earlier_release()
    path = cluster.nodes["node4"].nbd_socket
    wait_until(lambda: try_read_label(path, export) == "new", 60, interval=1)
    label = try_read_label(path, export)
    check_promise(label == "new", f"a read gave {label=}")


@register_case()
def frontend_has_seen_the_deletion():
    """A `qvol attach` keeps running during the restore, and its guest names the volume's id."""
    cluster = Deployment(3)
    export = f"disk:{cluster.create_volume(size='16MiB')}"
    directory = cluster.directory / "frontend"
    cluster.run_cli(
        f"cert issue frontend hv --all-tenants --output-directory {directory}"
    )
    path, _ = cluster.start_frontend("attach", "--credentials", directory)
    back_up_members(cluster)
    cluster.wait_until_healthy()
    client = NbdClient(path, export)
    client.write_block(0, "undone")
    client.disconnect()
    cluster.retry_cli("volume delete disk")
    assert try_read_label(path, export) != "undone", "the deleted volume serves"
    time.sleep(5)
    restore_members(cluster)
    declare_members_exact(cluster)
    wait_until(lambda: try_read_label(path, export) == "old", 20, interval=2)
    label = try_read_label(path, export)
    check_promise(label == "old", f"a read gave {label=}")
