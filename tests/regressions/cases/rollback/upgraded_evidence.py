"""The evidence that version 0.2.0 has stored shows a rollback across the upgrade, and no other."""

import time

from harness.deployment import Deployment
from harness.disks import revert_snapshot, take_snapshot
from harness.processes import create_directory, get_program, read_log, run_command
from harness.verdicts import check_promise, register_case, require_condition, wait_until

PROOF = "the disk lacks writes"


def upgrade_cluster(cluster, *names):
    cluster.kill_nodes(*cluster.nodes)
    cluster.program = get_program()
    cluster.start_nodes(*names)


def start_alias(cluster):
    """After a restore, node2 keeps its evidence under a new id, and its replica is replaced."""
    cluster.stop_nodes("node2")
    snapshot = take_snapshot(cluster.nodes["node2"].data_directory)
    cluster.start_nodes("node2")
    cluster.write_block("node1", "old")
    cluster.wait_until_healthy()
    cluster.stop_nodes("node2")
    revert_snapshot(snapshot)
    cluster.start_nodes("node2")
    require_condition(lambda: "stops voting" in read_log("node2"), 10, "the detection")
    time.sleep(3)
    cluster.wait_until_healthy()
    assert len(list(cluster.nodes["node2"].state_directory.rglob("*.marker"))) == 2


@register_case("marker", "witness", "later_write", "alias")
def rollback_across_upgrade(variant):
    """node2 returns to a snapshot of version 0.2.0, which lacks a write that only node1 then has.

    In `later_write` and `alias`, that write follows the upgrade. In `witness`, the markers are
    reverted too, and only node1's stored record shows it.
    """
    cluster = Deployment(program="QVOL_0_2_0")
    node = cluster.nodes["node2"]
    cluster.create_volume(size="16MiB")
    cluster.write_block("node1", "old")
    if variant == "alias":
        start_alias(cluster)
    cluster.wait_until_healthy()
    cluster.stop_nodes("node3")
    cluster.stop_nodes("node2")
    directories = [node.state_directory] if variant == "witness" else []
    snapshot = take_snapshot(node.data_directory, *directories)
    doubt_count = read_log("node2").count("stops voting")
    if variant in ("later_write", "alias"):
        upgrade_cluster(cluster, "node1")
    cluster.start_nodes("node2")
    cluster.write_block("node1", "new")
    time.sleep(3)
    check_promise(
        read_log("node2").count("stops voting") == doubt_count,
        f"without a rollback, node2 logs {read_log('node2')[-300:]}",
    )
    cluster.kill_nodes("node1", "node2")
    revert_snapshot(snapshot)
    upgrade_cluster(cluster, "node1" if variant == "witness" else "node3", "node2")
    source = "host node1" if variant == "witness" else "its marker"
    is_noticed = wait_until(lambda: f"{PROOF} that {source}" in read_log("node2"), 10)
    check_promise(is_noticed, f"node2 logs {read_log('node2')[-300:]}")
    cluster.start_nodes("node3" if variant == "witness" else "node1")
    label = cluster.connect_client("node3", timeout=40).read_label(0)
    check_promise(label == "new", f"with all hosts up, the block reads as {label!r}")


@register_case()
def rollback_to_copy_before_upgrade():
    """Only node1's record of node2's first alias shows that node2's copied directory lacks a write."""
    cluster = Deployment(program="QVOL_0_2_0")
    node = cluster.nodes["node2"]
    cluster.create_volume(size="16MiB")
    cluster.write_block("node1", "old")
    start_alias(cluster)
    cluster.stop_nodes("node3")
    cluster.kill_nodes("node2")
    snapshot = take_snapshot(node.data_directory, node.state_directory)
    cluster.start_nodes("node2")
    cluster.write_block("node1", "new")
    time.sleep(3)
    cluster.kill_nodes("node1", "node2")
    revert_snapshot(snapshot)
    node.data_directory.rename(create_directory() / "original")
    run_command("cp", "-a", snapshot[node.data_directory], node.data_directory)
    doubt_count = read_log("node2").count("stops voting")
    cluster.start_nodes("node2")
    require_condition(
        lambda: read_log("node2").count("stops voting") > doubt_count, 10, "the doubt"
    )
    time.sleep(1)
    upgrade_cluster(cluster, "node1", "node2")
    is_noticed = wait_until(lambda: f"{PROOF} that host node1" in read_log("node2"), 10)
    check_promise(is_noticed, f"node2 logs {read_log('node2')[-300:]}")


@register_case()
def second_upgrade_without_reboot():
    """The upgrade is undone from cold backups of all hosts, which then run version 0.2.0 for a while.

    The runtime markers of the first upgrade are still there at the second.
    """
    cluster = Deployment(program="QVOL_0_2_0")
    old_program, nodes = cluster.program, cluster.nodes.values()
    cluster.create_volume(size="16MiB")
    cluster.create_volume("idle", size="16MiB")
    cluster.write_block("node1", "idle", export="idle")
    cluster.stop_nodes(*cluster.nodes)
    snapshot = take_snapshot(
        *(it.data_directory for it in nodes), *(it.state_directory for it in nodes)
    )
    cluster.program = get_program()
    cluster.start_nodes(*cluster.nodes)
    cluster.write_block("node1", "undone")
    cluster.stop_nodes(*cluster.nodes)
    revert_snapshot(snapshot, reboots=False)
    cluster.program = old_program
    cluster.start_nodes(*cluster.nodes)
    cluster.write_block("node1", "new")
    time.sleep(3)
    upgrade_cluster(cluster, *cluster.nodes)
    labels = [cluster.try_read_label("node1", it, timeout=15) for it in (None, "idle")]
    check_promise(labels == ["new", "idle"], f"the volumes read as {labels}")


@register_case()
def first_start_ends_before_its_marker():
    """node2 has started without its marker under 0.2.0, so only an alias has one."""
    cluster = Deployment(program="QVOL_0_2_0")
    state_directory = cluster.nodes["node2"].state_directory
    cluster.stop_nodes("node2")
    for path in state_directory.rglob("*.marker"):
        path.unlink()
    cluster.start_nodes("node2")
    cluster.create_volume(size="16MiB")
    cluster.write_block("node1")
    cluster.wait_until_healthy()
    cluster.stop_nodes(*cluster.nodes)
    run_command("mount", "--bind", "-o", "ro", state_directory, state_directory)
    upgrade_cluster(cluster)
    cluster.start_nodes("node2", wait=False)
    require_condition(
        lambda: cluster.search_logs("marker can be saved"), 30, "the start"
    )
    cluster.kill_nodes("node2")
    run_command("umount", "--lazy", state_directory)
    cluster.start_nodes("node1", "node2")
    label = cluster.try_read_label("node1", timeout=15)
    check_promise(label == "data", f"a read gave {label!r}")
