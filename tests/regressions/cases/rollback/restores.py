"""A restored or foreign data directory never votes."""

import shutil
import time

from harness.deployment import Deployment
from harness.dev_cluster import DevCluster
from harness.disks import remove_runtime_markers
from harness.guest import Guest
from harness.processes import build_injection_prefix, run_command
from harness.routed_cluster import RoutedCluster
from harness.systemd_host import SystemdHost
from harness.verdicts import check_promise, register_case, wait_until


@register_case("unreadable", "unwritable", "missing")
def backup_with_marker(fault):
    """node2 is backed up. A write reaches node1 and node2. node2 is restored, and starts with node3."""
    cluster = DevCluster(3, {"wal_size": "8MiB"})
    node, backup = cluster.nodes["node2"], cluster.directory / "backup"
    cluster.create_volume(size="16MiB")
    client = cluster.connect_at_controller()
    client.write_block(0, "old")
    time.sleep(2)
    cluster.stop_nodes("node3")
    cluster.stop_nodes("node2")
    [marker_path] = node.state_directory.glob("*.marker")
    run_command("cp", "-a", node.data_directory, backup)
    if fault == "unwritable":
        run_command(
            "mount", "--bind", "-o", "ro", node.state_directory, node.state_directory
        )
    cluster.start_nodes("node2", wait=False)
    client.socket.settimeout(20)
    with client:
        outcome = client.try_write_block(0, "new")
    # A node that cannot save its marker may withhold its vote instead.
    assert outcome == "done" or (fault, outcome) == ("unwritable", "timeout"), outcome
    time.sleep(6)
    cluster.stop_nodes("node1", "node2")
    if fault == "unwritable":
        run_command("umount", "--lazy", node.state_directory)
        shutil.rmtree(node.data_directory)
    run_command("cp", "-a", f"{backup}/.", node.data_directory)
    # Otherwise the runtime marker shows the restore, whatever the fault.
    remove_runtime_markers(node.state_directory)
    if fault == "missing":
        marker_path.unlink()
    prefix = (
        build_injection_prefix(marker_path, "read", "1")
        if fault == "unreadable"
        else ()
    )
    cluster.start_nodes("node2", prefix=prefix)
    cluster.start_nodes("node3")
    time.sleep(3)
    label = cluster.try_read_label("node3", timeout=15)
    check_promise(
        (outcome, label) != ("done", "old"),
        f"the write of 'new' gave {outcome}, and a later read {label!r}",
    )
    cluster.start_nodes("node1")
    label = cluster.connect_client("node3").read_label(0)
    check_promise(
        label == "new" or outcome != "done", f"with all hosts up, a read gave {label!r}"
    )


@register_case()
def backup_from_before_upgrade():
    """node1 is backed up under 0.1.0, upgraded, and later reinstalled with that backup."""
    cluster = Deployment(program="QVOL_OLD")
    cluster.create_volume(size="64MiB")
    cluster.write_block("node2", "old")
    time.sleep(1.5)
    cluster.stop_nodes("node3")
    cluster.stop_nodes("node1")
    directory, backup = (
        cluster.nodes["node1"].data_directory,
        cluster.directory / "backup",
    )
    run_command("cp", "-a", directory, backup)
    cluster.upgrade_nodes("node1", "node2")
    cluster.write_block("node2", "new")
    time.sleep(1.5)
    cluster.kill_nodes("node1", "node2")
    remove_runtime_markers(cluster.nodes["node1"].state_directory)
    shutil.rmtree(directory.parent)
    directory.parent.mkdir()
    run_command("cp", "-a", backup, directory)
    cluster.join_host("node1")
    cluster.start_nodes("node1", "node3")
    label = cluster.try_read_label("node3", timeout=12)
    check_promise(
        label != "old",
        f"without node2, the block that was acknowledged as 'new' reads as {label!r}",
    )
    cluster.start_nodes("node2")
    label = cluster.connect_client("node3", timeout=40).read_label(0)
    check_promise(label == "new", f"with all hosts up, the block reads as {label!r}")


@register_case()
def foreign_directory_with_read_error():
    """One read of another cluster's `cluster-id` fails."""
    other_cluster = DevCluster()
    other_cluster.create_volume("foreign")
    other_cluster.stop_nodes(*other_cluster.nodes)
    cluster = DevCluster()
    cluster.stop_nodes("node1")
    directory = cluster.nodes["node1"].data_directory
    shutil.rmtree(directory)
    other_cluster.nodes["node1"].data_directory.rename(directory)
    id_path = directory / "cluster-id"
    old_id = id_path.read_text()
    cluster.start_nodes(
        "node1", prefix=build_injection_prefix(id_path, "read", "1"), wait=False
    )
    has_exited = wait_until(lambda: not cluster.is_node_running("node1"), 15)
    is_id_kept = id_path.read_text() == old_id
    check_promise(
        has_exited and is_id_kept,
        f"on another cluster's directory: {has_exited=}, {is_id_kept=}",
    )


@register_case()
def both_directories_under_systemd():
    """The runtime marker outlasts a stop of the units, and shows the restore with every peer down."""
    cluster = RoutedCluster()
    host = SystemdHost(cluster)
    host.join_cluster()
    cluster.create_volume(nodes=["node1", "node2", "spare"])
    stop, start = (f"systemctl {it} qvol.socket qvol" for it in ("stop", "start"))
    host.run_shell(
        f"{stop}; cp -a /disk /tmp/data; cp -a /var/lib/qvol-state /tmp/state"
    )
    host.run_shell(start)
    cluster.kill_nodes("node2")
    cluster.write_block("node1")
    cluster.kill_nodes(*(name for name in cluster.nodes if name != "spare"))
    host.run_shell(
        f"{stop}; qvol unpin; cp -aT /tmp/data /disk; cp -aT /tmp/state /var/lib/qvol-state"
    )
    host.run_shell(start)
    proof = "lacks writes that its marker saw"
    is_noticed = wait_until(lambda: proof in host.run_shell("journalctl -u qvol"), 10)
    check_promise(is_noticed, "the restored node votes")


@register_case()
def exact_copy_joined_by_root():
    """After a clean stop, root copies both directories with `cp -r`, and joins the machine again."""
    cluster = RoutedCluster()
    host = SystemdHost(cluster)
    host.join_cluster()
    cluster.create_volume(nodes=["node1", "node2", "spare"])
    Guest(cluster.nodes["node1"].nbd_socket)
    host.run_shell(
        "systemctl disable --now qvol.socket qvol; cp -r /disk /tmp/data; cp -r /var/lib/qvol-state /tmp/state"
    )
    host.run_shell("qvol unpin; rm -r /disk/* /var/lib/qvol-state/* /etc/qvol")
    host.run_shell(
        "cp -r /tmp/data/* /var/lib/qvol; cp -r /tmp/state/* /var/lib/qvol-state"
    )
    host.join_cluster()
    time.sleep(4)
    lines = [
        line
        for line in host.run_shell("journalctl -o cat -u qvol").splitlines()
        if "stops voting" in line
    ]
    check_promise(not lines, f"the exact copy logged {lines}")
