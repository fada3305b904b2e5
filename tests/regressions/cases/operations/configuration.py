"""A setting takes effect or is refused, and `join` changes only qvol's files."""

import time

from harness.blocks import MIB
from harness.deployment import Deployment
from harness.dev_cluster import DevCluster
from harness.guest import Guest
from harness.routed_cluster import RoutedCluster
from harness.systemd_host import SystemdHost
from harness.verdicts import check_promise, register_case, require_condition


@register_case()
def wal_size_change_under_load():
    cluster = Deployment()
    cluster.create_volume()
    Guest(cluster.nodes["node1"].nbd_socket, interval=0.2)
    cluster.settings["wal_size"] = "64MiB"
    cluster.write_config()
    for name in list(cluster.nodes) * 3:
        cluster.join_host(name)
        cluster.stop_for_maintenance(name)
        cluster.start_nodes(name)
        time.sleep(2)
    time.sleep(5)
    sizes = [
        (node.mapped_directory / "wal").stat().st_size // MIB
        for node in cluster.nodes.values()
    ]
    check_promise(
        sizes == [64] * 3,
        f"after three rolling restarts with wal_size=64MiB, the WALs have {sizes} MiB",
    )


@register_case()
def short_failure_timeout():
    cluster = DevCluster()
    cluster.create_volume()
    cluster.edit_config(r"\[node\]\n", '[node]\nfailure_timeout = "200ms"\n')
    if (result := cluster.try_cli("config")).returncode != 0:
        assert "failure_timeout" in result.text, result.text
        return
    cluster.restart_nodes(*cluster.nodes)
    first_epoch = require_condition(
        lambda: cluster.show_volume().get("epoch"), 30, "a controller"
    )
    time.sleep(20)
    epoch_count = (
        require_condition(
            lambda: cluster.show_volume().get("epoch"), 30, "a controller"
        )
        - first_epoch
    )
    check_promise(
        epoch_count <= 10,
        f"with failure_timeout=200ms, an unused volume had {epoch_count} epochs in 20 s",
    )


@register_case()
def join_with_shared_ca_file():
    """`[store] ca_file` names the container's own bundle of CA certificates."""
    cluster, path = RoutedCluster(), "/etc/ssl/certs/ca-certificates.crt"
    host = SystemdHost(cluster)
    host.run_shell("mkdir -p /etc/ssl/certs; systemctl start var-lib-qvol.mount")
    host.run_shell(
        f"cat > {path}; chmod 644 {path}",
        input=(cluster.directory / "credentials/ca/ca-cert.pem").read_text(),
    )
    host.run_shell(
        f"qvol init --dir /admin --seeds 127.0.0.1 --etcd https://127.0.0.1:2379 --etcd-ca-file {path}"
    )
    host.run_shell(f"sed -i 's|^ca_file = .*|ca_file = \"{path}\"|' /admin/qvol.toml")
    host.run_shell("qvol --config /admin/qvol.toml invite spare > /tmp/invitation")
    host.run_shell(f"echo '# Only on this host' >> {path}; qvol join < /tmp/invitation")
    metadata, is_content_kept = (
        host.run_shell(f"stat -c '%U %a' {path}"),
        "Only on this host" in host.run_shell(f"cat {path}"),
    )
    check_promise(
        metadata == "root 644" and is_content_kept,
        f"the bundle has {metadata=} and {is_content_kept=}",
    )
