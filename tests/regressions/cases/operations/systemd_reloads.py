"""Under the packaged unit, a reload restarts a changed node and keeps its clients."""

from harness.guest import Guest
from harness.routed_cluster import RoutedCluster
from harness.systemd_host import SystemdHost
from harness.verdicts import check_promise, register_case, require_condition, wait_until


@register_case()
def reload_after_change():
    cluster = RoutedCluster()
    host = SystemdHost(cluster)
    host.join_cluster()
    cluster.create_volume(nodes=["spare", "node1", "node2"])
    Guest(host.socket_path)
    pid = host.run_shell("systemctl show -P MainPID qvol")
    # Only a restarted process has this variable.
    count_restarts = f"grep -c QVOL_RESTART_STATE /proc/{pid}/environ || true"
    host.run_shell("systemctl reload qvol")
    check_promise(host.run_shell(count_restarts) == "0", "an unchanged node restarted")
    require_condition(
        lambda: cluster.try_cli("host ok-to-stop spare").returncode == 0,
        30,
        "ok-to-stop",
    )
    host.run_shell("echo '# Changed.' >> /etc/qvol/qvol.toml; systemctl reload qvol")
    state = host.run_shell(f"systemctl show -P MainPID qvol; {count_restarts}").split()
    check_promise(state == [pid, "1"], f"{state=} after the reload of {pid}")


@register_case()
def reload_adds_disk():
    """The node uses the disk only once `qvol-pin`, which no reload reaches, has pinned it."""
    cluster = RoutedCluster()
    host = SystemdHost(cluster)
    # A later mount does not reach the service's namespace in this container.
    host.run_shell("mkdir -p /srv/b; mount -t tmpfs -o mode=700 tmpfs /srv/b")
    host.run_shell("chown qvol /srv/b")
    host.join_cluster()
    setting = 'data_directories = ["/var/lib/qvol", "/srv/b"]'
    host.run_shell(rf"sed -i '/^\[node\]/a {setting}' /etc/qvol/qvol.toml")
    host.run_shell("qvol format /srv/b; systemctl reload qvol")

    def list_states():
        disks = cluster.query_json("disk list")
        return [disk["state"] for disk in disks if disk["host"] == "spare"]

    are_up = wait_until(lambda: list_states() == ["up"] * 2, 20, 1)
    check_promise(are_up, f"the disks are {list_states()}")
