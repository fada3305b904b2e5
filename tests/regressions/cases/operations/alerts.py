"""The inputs of the rules in packaging/alerts.yml match a real problem, and only that."""

import itertools
import json
import ssl
import statistics
import time
import urllib.request

from harness.blocks import BLOCK_SIZE
from harness.dev_cluster import DevCluster
from harness.disks import XFS_DISK
from harness.guest import Guest
from harness.nbd_client import READ
from harness.verdicts import check_promise, register_case, wait_until

CRITICAL_THRESHOLDS = {
    "qvol_volume_unavailable_seconds": 10,
    "qvol_volume_without_voters": 0,
    "qvol_volume_stall_seconds": 10,
    "qvol_volume_failed_reads": 0,
    'qvol_replicas{condition="diverged"}': 0,
    "qvol_incidents": 0,
    "qvol_disk_full": 0,
}
WARNING_SERIES = (
    "qvol_volume_degraded_seconds",
    'qvol_replicas{condition="lost"}',
    "qvol_corrupt_blocks_total",
    "qvol_replacement_suspended",
    "qvol_resyncs_running",
    "qvol_resyncs_waiting",
)


def list_exceeded_series(cluster, thresholds):
    return [
        f"{series} on {name}"
        for name in filter(cluster.is_node_running, cluster.nodes)
        for series, value in cluster.get_metrics(name).items()
        if any(
            series.startswith(prefix) and value > limit
            for prefix, limit in thresholds.items()
        )
    ]


@register_case()
def volume_without_voters():
    cluster, members = DevCluster(6), ["node4", "node5", "node6"]
    cluster.create_volume(nodes=members)
    client = cluster.connect_client("node1", "disk@guest")
    client.write_block(0)
    time.sleep(3)
    cluster.kill_nodes(*members)
    time.sleep(30)
    assert "CRITICAL volume disk" in cluster.try_cli("status").text
    series = list_exceeded_series(cluster, CRITICAL_THRESHOLDS)
    check_promise(
        series, f"after 30 s without a voter, the critical series are {series}"
    )


@register_case()
def volume_without_voters_beside_last_hosts():
    """Two hosts that never had the volume are left. Each pair of the five takes that turn."""
    cluster, members = DevCluster(8, {"wal_size": "8MiB"}), ["node6", "node7", "node8"]
    cluster.create_volume(nodes=members)
    time.sleep(3)
    cluster.kill_nodes(*cluster.nodes)
    for survivors in itertools.combinations(list(cluster.nodes)[:5], 2):
        cluster.start_nodes(*survivors)
        series = wait_until(
            lambda: list_exceeded_series(cluster, {"qvol_volume_without_voters": 0}), 10
        )
        check_promise(series, f"beside {survivors}, the alert's series are {series}")
        cluster.kill_nodes(*survivors)


@register_case()
def hung_disk():
    """There are three hosts, so nothing replaces the member."""
    cluster = DevCluster(disk=XFS_DISK, disk_nodes=["node3"])
    cluster.create_volume()
    Guest(cluster.nodes["node1"].nbd_socket, interval=0.1)
    cluster.disks["node3"].freeze_file_system()
    time.sleep(60)
    series = list_exceeded_series(
        cluster, dict.fromkeys([*CRITICAL_THRESHOLDS, *WARNING_SERIES], 0)
    )
    is_down = cluster.get_metrics("node3")["qvol_event_loop_up"] == 0
    check_promise(
        series or is_down,
        f"after 60 s with two working replicas, the alerts' nonzero inputs are {series}",
    )


@register_case()
def full_etcd():
    """QvolStoreUnavailable is avg(qvol_store_up) < 0.5. A fixed capacity keeps the hosts' reports constant."""
    cluster = DevCluster(5, {"capacity": "1GiB"}, "--store etcd")
    cluster.run_cli("volume create disk --size 16MiB --count 4")
    time.sleep(30)
    url = cluster.store["endpoints"][0]
    context = ssl.create_default_context(cafile=cluster.store["ca_file"])
    context.load_cert_chain(
        cluster.store["certificate_file"], cluster.store["key_file"]
    )
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    member_id = json.load(opener.open(f"{url}/v3/maintenance/status", b"{}"))["header"][
        "member_id"
    ]
    opener.open(
        f"{url}/v3/maintenance/alarm",
        json.dumps(
            {"action": "ACTIVATE", "memberID": member_id, "alarm": "NOSPACE"}
        ).encode(),
    )
    time.sleep(30)
    averages = []
    for _ in range(30):
        averages.append(
            statistics.mean(
                cluster.get_metrics(name)["qvol_store_up"] for name in cluster.nodes
            )
        )
        time.sleep(2)
    assert cluster.try_cli("volume create other --size 16MiB").returncode != 0
    check_promise(
        max(averages) < 0.5, f"avg(qvol_store_up) is {min(averages)} to {max(averages)}"
    )


@register_case()
def leftover_of_recovered_volume():
    """The old volume's alert ends with its deletion, although a copy of it returns."""
    cluster = DevCluster(5)
    old_id = cluster.create_volume(nodes=["node3", "node4", "node5"])
    cluster.kill_nodes("node4", "node5")
    name = cluster.recover_volume()
    cluster.run_cli(f"volume delete disk --id {old_id} --without-majority")
    time.sleep(15)
    cluster.start_nodes("node4")
    time.sleep(45)
    cluster.wait_until_healthy()
    series = list_exceeded_series(
        cluster,
        {
            f'qvol_volume_unavailable_seconds{{volume="{it}"}}': 10
            for it in ("disk", name)
        },
    )
    check_promise(
        not series, f"for the healthy volume, the critical series are {series}"
    )


@register_case()
def corrupt_block_after_overwrite():
    """All copies of a block are corrupt. The guest overwrites it, as status advises."""
    cluster = DevCluster()
    cluster.create_volume(size="16MiB")
    cluster.write_block("node1")
    time.sleep(6)
    cluster.stop_nodes(*cluster.nodes)
    for name in cluster.nodes:
        cluster.corrupt_block(name)
    cluster.start_nodes(*cluster.nodes)
    client = cluster.connect_at_controller()
    time.sleep(35)
    assert client.try_request(READ, 0, BLOCK_SIZE) == "EIO"
    client.write_block(0, "new")
    assert client.read_label(0) == "new"
    cluster.run_cli("volume scrub disk")
    is_cleared = wait_until(
        lambda: "data_corrupt" not in cluster.list_problem_kinds(), 90, 3
    )
    check_promise(
        is_cleared, f"within 90 s of the repair, data_corrupt has {is_cleared=}"
    )
