"""`ok-to-stop` and the rotation of the CA approve what they have verified, and only that."""

import time

from harness.deployment import Deployment
from harness.dev_cluster import DevCluster
from harness.disks import VOLATILE_DISK, XFS_DISK, LoopDisk
from harness.guest import Guest
from harness.network import (
    format_ports,
    isolate_node,
    restart_with_own_group,
    set_firewall_rules,
)
from harness.processes import run_command, start_process
from harness.verdicts import check_promise, register_case, require_condition, wait_until


def check_stop_is_refused(cluster, hosts):
    result = cluster.try_cli(f"host ok-to-stop {hosts}")
    check_promise(result.returncode != 0, f"`ok-to-stop {hosts}` says {result.text!r}")


@register_case()
def stop_beside_failed_idle_disk():
    cluster = DevCluster(disk=XFS_DISK, disk_nodes=["node3"])
    cluster.create_volume()
    client = cluster.connect_client()
    client.write_block(0)
    time.sleep(20)
    run_command("xfs_io", "-x", "-c", "shutdown", cluster.disks["node3"].mount_point)
    time.sleep(40)
    check_stop_is_refused(cluster, "node2")


@register_case()
def stop_of_hosts_that_did_not_answer():
    """The first seed is cut off from its peers and etcd before the volume is created."""
    cluster = DevCluster(5, options="--store etcd")
    group_id = restart_with_own_group(cluster, "node1")
    cluster.wait_for_hosts()
    cluster.create_volume("other")
    isolate_node(cluster, "node1", group_id, cluster.store["endpoints"])
    time.sleep(5)
    cluster.run_cli(
        "volume create disk --size 16MiB --nodes node3,node4,node5", via="node2"
    )
    cluster.write_block("node3")
    check_stop_is_refused(cluster, "node4 node5")


@register_case()
def stop_of_only_relay():
    """node1 holds no replica, and relays between the volume's two running members."""
    cluster = Deployment(4)
    group_ids = {
        name: restart_with_own_group(cluster, name) for name in ("node2", "node3")
    }
    cluster.wait_for_hosts()
    cluster.create_volume(nodes=["node2", "node3", "node4"])
    guest = Guest(cluster.nodes["node2"].nbd_socket, interval=0.1)
    cluster.stop_for_maintenance("node4")
    ports = format_ports(cluster.nodes[name].peer_address for name in group_ids)
    set_firewall_rules(
        *(f"meta skgid {it} tcp dport {ports} drop" for it in group_ids.values()),
        hook="output",
    )
    require_condition(
        lambda: "path_failing" in cluster.list_problem_kinds(), 30, "a failing path"
    )
    time.sleep(10)
    require_condition(lambda: guest.get_current_wait() < 1, 10, "the guest's progress")
    check_stop_is_refused(cluster, "node1")


@register_case()
def rotation_beside_attach_with_host_certificate():
    """node4 has left the storage, and runs a guest through `qvol attach` with its old certificate."""
    cluster = Deployment(4)
    cluster.create_volume()
    cluster.run_cli("host drain node4")
    time.sleep(3)
    cluster.stop_nodes("node4")
    path = cluster.directory / "attach.sock"
    start_process(
        *cluster.build_host_command("node4", f"attach --socket {path}"),
        log_name="attach",
    )
    guest = Guest(path, interval=0.1)
    for step in ("prepare", "activate", "finish"):
        result = cluster.try_cli(f"cert rotate-ca {step}", timeout=20)
        if result.returncode != 0:
            assert "node4" in result.text, result.text
            break
        for name in ("node1", "node2", "node3"):
            cluster.join_host(name)
    wait_until(lambda: guest.get_current_wait() > 31, 55)
    guest.check_service(0, 30)


@register_case()
def rotation_after_drain_of_dead_host():
    cluster = Deployment(4)
    cluster.create_volume(nodes=["node2", "node3", "node4"])
    cluster.kill_nodes("node4")
    cluster.run_cli("host drain node4")
    time.sleep(5)
    cluster.run_cli("cert rotate-ca prepare")
    for name in ("node1", "node2", "node3"):
        cluster.join_host(name)
    time.sleep(6)
    result = cluster.try_cli("cert rotate-ca activate", timeout=60)
    assert result.returncode == 0 or "node4" in result.text, result.text
    check_promise(result.returncode == 0, f"`activate` says {result.text!r}")


@register_case()
def stop_beside_failed_state_disk():
    """The device of node3's `state_directory` returns EIO while the volume is idle."""
    disk = LoopDisk(**VOLATILE_DISK)
    cluster = DevCluster(3, {"node3.state_directory": str(disk.mount_point)})
    cluster.create_volume()
    client = cluster.connect_client()
    client.write_block(0)
    time.sleep(12)
    disk.send_command("cut")
    time.sleep(15)
    result = cluster.try_cli("host ok-to-stop node2")
    if result.returncode == 0:
        cluster.stop_nodes("node2")
    time.sleep(5)
    outcome = client.try_write_block(1)
    check_promise(outcome == "done", f"after {result.text!r}, a write gave {outcome}")
