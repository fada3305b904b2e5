"""The packaged `qvol attach` runs its controllers with the host's certificate, and outlives the node."""

import json

from harness.nbd_client import NbdClient
from harness.routed_cluster import RoutedCluster
from harness.systemd_host import SystemdHost
from harness.verdicts import check_promise, register_case, wait_until


@register_case()
def attach_beside_stopped_node():
    cluster = RoutedCluster()
    host = SystemdHost(cluster)
    host.join_cluster()
    cluster.create_volume(nodes=["spare", "node1", "node2"])
    host.run_shell("systemctl enable --now qvol-attach")
    socket_path = host.root / "run/qvol/attach.sock"
    client = NbdClient(socket_path, "disk")
    client.write_block(0, "first")

    def is_controller_in_attach():
        volume = json.loads(host.run_shell("qvol volume show disk --json"))
        return volume["writer"] and volume["controller"] == volume["writer"]

    check_promise(wait_until(is_controller_in_attach, 10), "a node kept the controller")
    host.run_shell("systemctl stop qvol.socket qvol")
    client.write_block(0, "second")
    client.disconnect()
    host.run_shell("systemctl kill --signal KILL qvol-attach.service")
    wait_until(
        lambda: host.run_shell("systemctl show -P NRestarts qvol-attach") == "1", 10
    )
    label = NbdClient(socket_path, "disk").read_label(0)
    check_promise(label == "second", f"after a restart, block 0 has {label=}")
