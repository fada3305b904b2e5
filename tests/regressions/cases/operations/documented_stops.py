"""A node stays stopped after the documented commands, although a guest reconnects."""

import re
import time
from pathlib import Path

from harness import systemd_host
from harness.guest import Guest
from harness.routed_cluster import RoutedCluster, build_namespace_prefix
from harness.verdicts import check_promise, log_message, register_case

DOCS_DIRECTORY = Path(__file__).parents[4] / "docs"


def read_documented_command(verb):
    text = "".join(path.read_text() for path in DOCS_DIRECTORY.glob("*.md"))
    (command,) = set(re.findall(rf"`(systemctl {verb} [^`]*qvol[^`]*)`", text))
    return command


@register_case("stop", "disable")
def stop_beside_reconnecting_guest(variant):
    cluster = RoutedCluster()
    host = systemd_host.SystemdHost(cluster)
    host.join_cluster()
    cluster.create_volume()
    Guest(host.socket_path)
    command = read_documented_command(variant)
    log_message(host.run_shell(command))
    time.sleep(2)
    state = host.run_shell("systemctl show -P ActiveState qvol")
    check_promise(
        state == "inactive",
        f"2 s after `{command}`, the node has {state=}",
    )


def start_host(cluster, name, machine):
    """Joins the host `name`, which runs in the network namespace of `machine`."""
    systemd_host.build_namespace_prefix = lambda _: build_namespace_prefix(machine)
    host = systemd_host.SystemdHost(cluster)
    host.run_shell("systemctl start var-lib-qvol.mount")
    invitation = cluster.create_invitation(
        f"{name} --advertise-host {cluster.addresses[machine]}"
    )
    host.run_shell("qvol join && systemctl enable --now qvol", input=invitation)
    return host


@register_case()
def move_of_three_data_directories():
    """Each host in turn moves its data directory to another file system. Each has a guest."""
    cluster = RoutedCluster(5, late_nodes=("node4", "node5"))
    machines = {"host1": "node4", "host2": "node5", "host3": "spare"}
    hosts = {name: start_host(cluster, name, it) for name, it in machines.items()}
    cluster.wait_for_hosts(6)
    cluster.create_volume(nodes=hosts)
    client = cluster.connect_at_controller()
    client.write_block(0, "old")
    for name, host in hosts.items():
        cluster.create_volume(name)
        Guest(host.socket_path, f"{name}@guest")
    for name, host in hosts.items():
        host.run_shell("mkdir /new; mount -t tmpfs tmpfs /new; chown qvol:qvol /new")
        cluster.retry_cli(f"host ok-to-stop {name}")
        host.run_shell(read_documented_command("stop"))
        time.sleep(2)
        host.run_shell("qvol unpin; mv /var/lib/qvol/* /new")
        host.run_shell(
            r"""sed -i '/^\[node\]/a data_directory = "/new"' /etc/qvol/qvol.toml"""
        )
        host.run_shell("systemctl start qvol")
    cluster.wait_until_healthy()
    client.write_block(0, "new")
    client.disconnect()
    for host in hosts.values():
        host.run_shell("systemctl stop qvol.socket qvol")
    for host in hosts.values():
        host.run_shell("systemctl start qvol")
    label = cluster.try_read_label("node1", timeout=10)
    recovered_label = None
    if label == "timeout":
        cluster.try_recover_volume("--from host3")
        recovered_label = cluster.try_read_label("node1", timeout=5)
    check_promise(
        label == "new",
        f"the block that was acknowledged as 'new' has {label=}, and {recovered_label=}",
    )
