"""A node serves guests whatever happens to its disk, its earlier process or its old machine."""

import json
import os
import signal
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.deployment import Deployment, read_store
from harness.dev_cluster import DevCluster
from harness.disks import XFS_DISK
from harness.guest import Guest
from harness.nbd_client import NbdClient
from harness.network import restart_behind_proxies
from harness.processes import read_log, run_command
from harness.qemu import QemuIo, is_successful
from harness.routed_cluster import RoutedCluster
from harness.systemd_host import SystemdHost
from harness.verdicts import BugShown, Skipped, check_promise, register_case, wait_until


@register_case()
def disk_mounted_late():
    """node2 is down, and the volume's third host boots without its data disk."""
    cluster = RoutedCluster()
    host = SystemdHost(cluster)
    host.join_cluster()
    cluster.create_volume(nodes=["node1", "node2", "spare"])
    guest = Guest(cluster.nodes["node1"].nbd_socket)
    time.sleep(3)
    host.power_off()
    cluster.kill_nodes("node2")
    host.remove_disk()
    host.boot_system()
    time.sleep(5)
    host.insert_disk()
    host.run_shell(
        "systemctl start var-lib-qvol.mount && test -e /var/lib/qvol/mapped/wal"
    )
    mount_time = time.monotonic()
    wait_until(lambda: guest.get_current_wait() < 1, 45)
    guest.check_service(mount_time, 10)


@register_case()
def boot_without_disk():
    """The host's guest has a volume on other hosts."""
    cluster = RoutedCluster()
    host = SystemdHost(cluster)
    host.join_cluster()
    cluster.create_volume()
    host.power_off()
    host.remove_disk()
    host.boot_system()
    try:
        NbdClient(host.socket_path, "disk", 30).write_block(0)
    except (TimeoutError, ConnectionError) as error:
        raise BugShown(f"the guest's write gave {error!r}") from error
    assert "disk_unavailable" in cluster.list_problem_kinds()
    assert not host.run_shell("ls -A /var/lib/qvol")


@register_case()
def only_disk_is_refused():
    """node1's directory is empty at its start. Its guest writes, and the disk serves once it is back."""
    cluster = Deployment()
    cluster.create_volume()
    cluster.write_block("node1", "old")
    cluster.kill_nodes("node1")
    directory = cluster.nodes["node1"].data_directory
    original = directory.rename(directory.with_name("original"))
    directory.mkdir()
    cluster.start_nodes("node1")
    cluster.write_block("node1", "new")
    assert "disk_unavailable" in cluster.list_problem_kinds()
    original.rename(directory)
    cluster.wait_until_healthy()
    cluster.kill_nodes("node2")
    check_promise(cluster.try_read_label("node1") == "new", "the block is lost")
    check_promise(not (lines := cluster.search_logs("stops voting")), f"{lines=}")


@register_case()
def disk_removed():
    """The container has no udev, so `systemctl stop` queues the job that a removed device causes."""
    cluster = RoutedCluster()
    host = SystemdHost(cluster)
    host.join_cluster()
    cluster.create_volume()
    guest = Guest(host.socket_path)
    host.remove_disk()
    fault_time = time.monotonic()
    host.run_shell("systemctl stop var-lib-qvol.mount", check=False)
    time.sleep(35)
    guest.check_service(fault_time, 30)


@register_case("node", "with_child")
def killed_node_with_hung_disk(target):
    cluster = DevCluster(disk=XFS_DISK, disk_nodes=["node1"])
    cluster.create_volume()
    guest = QemuIo(cluster.get_qemu_arguments("--node node1"))
    assert is_successful(guest.run_io("write 0 4k"))
    cluster.wait_until_healthy(controller="node1")
    cluster.disks["node1"].freeze_file_system()
    for _ in range(5):
        assert is_successful(guest.run_io("write 0 4k"))
        time.sleep(1)
    if target == "with_child":
        pid = cluster.nodes["node1"].pid
        os.kill(
            int(Path(f"/proc/{pid}/task/{pid}/children").read_text()), signal.SIGKILL
        )
    cluster.signal_nodes(signal.SIGKILL, "node1")
    deadline = time.monotonic() + 30
    time.sleep(0.2)
    output = guest.run_io("write 0 4k", 0.1)
    cluster.start_nodes("node1", wait=False)
    while output == "timeout" and time.monotonic() < deadline:
        output = guest.read_output(1)
        if not cluster.is_node_running("node1"):
            cluster.start_nodes("node1", wait=False)
    check_promise(
        is_successful(output),
        f"within 30 s of the kill, the guest's write gave {output!r}",
    )


def is_gateway_borrowed(pid):
    """The main thread runs the gateway. While it has lent that, it waits in a futex, not in epoll."""
    for _ in range(5):
        time.sleep(0.001)
        if "futex" not in Path(f"/proc/{pid}/task/{pid}/wchan").read_text():
            return False
    return True


def check_events_under_load(options, inject_events):
    """Repeats a load until `inject_events`, which returns its event count, finds the gateway borrowed."""
    cluster = DevCluster(disk=XFS_DISK, disk_nodes=["node1"])
    cluster.create_volume()
    cluster.connect_at_controller().close()
    pid, uri = cluster.nodes["node1"].pid, cluster.get_uri("node1")
    # Each preemption of the shard for 2 ms ends the sharing for 0.5 s.
    run_command("renice", "-n", -20, *os.listdir(f"/proc/{pid}/task"), check=False)
    # On a slow machine, the first rate is no light load.
    for rate in [2000] + [1200] * 5:
        command = f"bench --overwrite {options} --rate {rate} --span 16MiB --json {uri}"
        with ThreadPoolExecutor() as executor:
            load = executor.submit(cluster.run_cli, command)
            event_count = inject_events(cluster, pid)
        stall_ms = json.loads(load.result().stdout)["longest_stall_ms"]
        check_promise(stall_ms < 2000, f"{event_count=} stalled it for {stall_ms} ms")
        if event_count:
            return
    raise Skipped("the shard never borrowed the gateway")


@register_case(core_count=2)
def disk_hangs_under_light_load():
    """The disk hangs for 4 s, from a moment at which the shard has the gateway."""

    def hang_disk(cluster, pid):
        time.sleep(2)
        if not wait_until(lambda: is_gateway_borrowed(pid), 4, interval=0):
            return 0
        cluster.disks["node1"].freeze_file_system()
        time.sleep(4)
        cluster.disks["node1"].thaw_file_system()
        return 1

    check_events_under_load("--duration 12s", hang_disk)


@register_case("hang", "restart", "disk", core_count=2)
def gateway_changes_threads(variant):
    """Each event starts while the shard has the gateway. `bench` verifies the data."""

    def inject_events(cluster, pid):
        deadline, event_count = time.monotonic() + 18, 0
        while time.monotonic() < deadline and event_count < 20:
            if not is_gateway_borrowed(pid):
                continue
            event_count += 1
            if variant == "hang":
                cluster.disks["node1"].freeze_file_system()
                time.sleep(0.01)
                cluster.disks["node1"].thaw_file_system()
            elif variant == "restart":
                cluster.run_cli(f"reload --force {pid}")
            else:
                # A command waits for one disk's backup of the table, so this one's may follow the removal.
                with tempfile.TemporaryDirectory(
                    dir=Path.cwd(), ignore_cleanup_errors=True
                ) as path:
                    slot = cluster.query_json(f"disk add node1 {path}")["slot"]
                    cluster.run_cli(f"disk drain node1 {slot}")
                    cluster.retry_cli(f"disk remove node1 {slot}")
        return event_count

    check_events_under_load("--duration 20s --read-percent 30", inject_events)


@register_case(timeout=330)
def old_machine_boots_after_move():
    """node4 has moved as the runbook says. Its old machine runs while other hosts restart. A race."""
    cluster, members = Deployment(5), ["node2", "node3", "node4"]
    cluster.create_volume("first", members)
    cluster.stop_for_maintenance("node4")
    old = cluster.nodes["node4"]
    (cluster.directory / "new").mkdir()
    run_command(
        "cp", "-a", old.data_directory, old.state_directory, cluster.directory / "new"
    )
    cluster.add_machine("new", "node4")
    cluster.write_config()
    cluster.join_host("node4")
    cluster.start_nodes("new")
    cluster.wait_until_healthy("first")
    time.sleep(10)
    check_promise("stops voting" not in read_log("new"), "the move cost a replica")
    cluster.start_nodes("node4", wait=False)
    for name in ("node2", "node3", "node5", "node2", "node3"):
        # If the refused process publishes its address, a restarted host dials it.
        wait_until(lambda: old.peer_address in read_store()["catalog/hosts/node4"], 12)
        time.sleep(1)
        cluster.stop_for_maintenance(name)
        time.sleep(1)
        cluster.start_nodes(name)
    time.sleep(3)
    cluster.stop_nodes("node4")
    wait_until(lambda: not cluster.list_problem_kinds(), 60, 1)
    cluster.create_volume(nodes=members)
    guest = Guest(cluster.nodes["node2"].nbd_socket, interval=0.1)
    cluster.stop_for_maintenance("node3")
    time.sleep(2)
    cluster.kill_nodes("new")
    cluster.start_nodes("new")
    time.sleep(32)
    lines = [line for line in read_log("new").splitlines() if "stops voting" in line]
    check_promise(not lines, f"the new machine logged {lines}")
    guest.check_service(0, 30)


def restart_with_delayed_hello(cluster, proxy):
    delayed_connections = []

    def delay_second_flight(connection):
        if (
            connection not in old_connections + delayed_connections
            and connection.byte_counts[1]
        ):
            connection.is_forwarding.clear()
            connection.close_delay = 0.5
            delayed_connections.append(connection)
            threading.Timer(1.5, connection.is_forwarding.set).start()

    cluster.kill_nodes("node1")
    old_connections = proxy.list_open_connections()
    proxy.on_client_data = delay_second_flight
    cluster.start_nodes("node1", wait=False)
    wait_until(lambda: delayed_connections, 5, 0.01)
    time.sleep(0.5)
    cluster.kill_nodes("node1")
    proxy.on_client_data = lambda connection: None
    cluster.start_nodes("node1")


@register_case()
def late_hello_of_killed_process():
    """A proxy delivers the hello after the node's restart. Random incarnations decide the outcome."""
    cluster = DevCluster()
    proxies = restart_behind_proxies(cluster)
    cluster.create_volume()
    Guest(cluster.nodes["node1"].nbd_socket)
    for _ in range(10):
        restart_with_delayed_hello(cluster, proxies["node2"])
        time.sleep(5)
        lines = cluster.search_logs("a newer process has this name")
        check_promise(
            not lines, f"about the only process of node1, the nodes logged {lines}"
        )
