"""Status and errors state only what is true."""

import signal
import socket
import time

from harness.dev_cluster import DevCluster
from harness.nbd_client import NbdClient
from harness.verdicts import check_promise, register_case, wait_until


def list_actions(cluster, text):
    problems = cluster.query_json("status", via="node1").get("problems", [])
    return [it["action"] for it in problems if text in it["action"]]


@register_case()
def guest_host_pauses():
    """node2 pauses for as long as one status request takes, about 1 s."""
    cluster = DevCluster(4, {"wal_size": "8MiB"})
    cluster.create_volume(nodes=("node2", "node3", "node4"), size="16MiB")
    export = cluster.read_json("volume uri disk")["guest_export"]
    with cluster.connect_client("node2", export) as client:
        client.write_block(0)
        cluster.wait_until_healthy()
        cluster.signal_nodes(signal.SIGSTOP, "node2")
        actions = list_actions(cluster, "volume handover")
    check_promise(not actions, f"after a short pause, status advises {actions}")


@register_case()
def two_members_pause():
    cluster = DevCluster(4, {"wal_size": "8MiB"})
    cluster.create_volume(nodes=("node2", "node3", "node4"), size="16MiB")
    with cluster.connect_client("node2") as client:
        client.write_block(0)
        cluster.wait_until_healthy()
        cluster.signal_nodes(signal.SIGSTOP, "node3", "node4")
        time.sleep(2.5)
        actions = list_actions(cluster, "volume recover")
    check_promise(not actions, f"after a short pause, status advises {actions}")


@register_case()
def resize_without_store():
    cluster = DevCluster(options="--store etcd")
    cluster.create_volume(size="16MiB")
    cluster.run_cli("dev store kill")
    actions = wait_until(lambda: list_actions(cluster, "volumes serve"), 30)
    result = cluster.try_cli("volume resize disk --size 32MiB")
    claims = [it for it in actions if "resize, delete and drain wait" in it]
    check_promise(
        not claims or result.returncode != 0,
        f"a resize gave returncode={result.returncode}, and status says {claims}",
    )


@register_case()
def refusal_names_frontend_host():
    """`qvol attach` has a host certificate, as under qvol-attach.service."""
    cluster = DevCluster()
    cluster.create_volume()
    credentials_directory = cluster.nodes["node1"].arguments[-1]
    path, _ = cluster.start_frontend("attach", "--credentials", credentials_directory)
    with NbdClient(path, "disk@guest") as client:
        client.write_block(0)
        # A frontend reports its name every 2 s.
        wait_until(lambda: str(path) in cluster.run_cli("volume show disk").text, 30)
        refusal = cluster.try_cli("volume delete disk").text
    check_promise(
        "node1" in refusal or socket.gethostname() in refusal,
        f"a delete beside the guest gave {refusal!r}",
    )
