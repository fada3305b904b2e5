"""The boot of a moved host's old machine does not disqualify the replicas that moved."""

import signal
import socket
import time

from harness.deployment import Deployment
from harness.guest import Guest
from harness.nbd_client import NbdClient
from harness.network import set_firewall_rules
from harness.processes import read_log, run_command
from harness.verdicts import check_promise, register_case, wait_until


def copy_host(cluster):
    old = cluster.nodes["node4"]
    (cluster.directory / "new").mkdir()
    run_command(
        "cp", "-a", old.data_directory, old.state_directory, cluster.directory / "new"
    )
    cluster.add_machine("new", "node4")
    cluster.write_config()
    cluster.join_host("node4")
    cluster.start_nodes("new")


def write_without_node3(cluster):
    for name in ("disk", "other"):
        cluster.write_block("node2", export=name)
        cluster.wait_until_healthy(name)
    cluster.kill_nodes("node3")
    cluster.write_block("node2", "new")
    time.sleep(2)
    assert "stops voting" not in read_log("new")


def check_moved_replica(cluster):
    label = cluster.try_read_label("node2", timeout=30)
    cluster.try_cli("status")
    lines = [line for line in read_log("new").splitlines() if "stops voting" in line]
    check_promise(
        label == "new", f"the read gave {label!r}; the new machine logged {lines}"
    )


@register_case("old_boots_first", "old_keeps_running")
def new_machine_reboots(variant):
    """node3 is down. The old machine runs while the new one reboots."""
    cluster = Deployment(4)
    cluster.create_volume(nodes=["node2", "node3", "node4"])
    cluster.create_volume("other", ["node1", "node2", "node4"])
    cluster.stop_for_maintenance("node4")
    copy_host(cluster)
    write_without_node3(cluster)
    if variant == "old_keeps_running":
        cluster.start_nodes("node4")
    time.sleep(3)
    assert "stops voting" not in read_log("new")
    cluster.stop_nodes("new")
    if variant == "old_boots_first":
        cluster.start_nodes("node4")
    time.sleep(12)
    cluster.start_nodes("new")
    time.sleep(3)
    cluster.stop_nodes("node4")
    check_moved_replica(cluster)


@register_case("paused", "power_cut")
def original_starts_after_copy_fails(variant):
    """The copy was taken after a crash, so the volume needs the original."""
    cluster = Deployment(4)
    cluster.create_volume(nodes=["node2", "node3", "node4"])
    guest = Guest(cluster.nodes["node2"].nbd_socket)
    cluster.kill_nodes("node3", "node4")
    copy_host(cluster)
    time.sleep(5)
    cluster.signal_nodes(signal.SIGSTOP, "new")
    if variant == "power_cut":
        lines = run_command("ss", "-Htanp").stdout.splitlines()
        ports = {
            line.split()[3].rsplit(":", 1)[1]
            for line in lines
            if f"pid={cluster.nodes['new'].pid}," in line
        }
        set_firewall_rules(
            *(f"tcp {side} {{ {','.join(ports)} }} drop" for side in ("sport", "dport"))
        )
        cluster.kill_nodes("new")
    cluster.start_nodes("node4")
    start_time = time.monotonic()
    wait_until(lambda: guest.get_current_wait() < 1, 60)
    cluster.try_cli("status")
    guest.check_service(start_time, 10)


@register_case()
def host_moved_as_disk_image():
    """The copy of a cleanly unmounted XFS keeps the WAL's birth time. The new machine never stops."""
    cluster = Deployment(4)
    cluster.create_volume(nodes=["node2", "node3", "node4"])
    cluster.create_volume("other", ["node1", "node2", "node4"])
    cluster.stop_for_maintenance("node4")
    old = cluster.nodes["node4"]
    old_image, new_image = (cluster.directory / f"{it}.img" for it in ("old", "new"))
    source = old.data_directory.rename(cluster.directory / "source")
    old.data_directory.mkdir()
    run_command("truncate", "-s", "400M", old_image)
    run_command("mkfs.xfs", old_image)
    run_command("mount", "-o", "loop,nouuid", old_image, old.data_directory)
    run_command("cp", "-a", f"{source}/.", old.data_directory)
    cluster.start_nodes("node4")
    cluster.stop_for_maintenance("node4")
    time.sleep(1)  # The kernel releases the files of an io_uring asynchronously.
    run_command("umount", old.data_directory)
    run_command("cp", old_image, new_image)
    cluster.add_machine("new", "node4")
    new = cluster.nodes["new"]
    new.data_directory.mkdir(parents=True)
    run_command("cp", "-a", old.state_directory, new.state_directory)
    for image, node in ((old_image, old), (new_image, new)):
        run_command("mount", "-o", "loop,nouuid", image, node.data_directory)
    cluster.write_config()
    cluster.join_host("node4")
    cluster.start_nodes("new")
    write_without_node3(cluster)
    cluster.start_nodes("node4")
    time.sleep(10)
    cluster.stop_nodes("node4")
    check_moved_replica(cluster)


@register_case()
def old_machine_opens_its_nbd_port_late():
    """The hosts refuse it as a duplicate while another program still has the port."""
    cluster = Deployment(4, {"nbd_allowed_networks": ["127.0.0.0/8"]})
    cluster.create_volume()
    cluster.write_block("node1")
    cluster.stop_nodes("node4")
    copy_host(cluster)
    address = cluster.get_tcp_address("node4")
    with socket.create_server(address):
        cluster.start_nodes("node4")
        assert wait_until(lambda: "a newer process has" in read_log("node4"), 30)
    command = ["ss", "-Htln", "sport", "=", str(address[1])]
    assert wait_until(lambda: run_command(*command).stdout, 10)
    try:
        label = NbdClient(address, "disk", 15).read_label(0)
    except OSError as error:
        label = repr(error)
    check_promise(label == "data", f"a TCP client got {label}")
