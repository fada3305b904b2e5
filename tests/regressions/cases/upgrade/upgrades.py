"""The upgrade from 0.1.0 loses nothing, also after a crash or with one host left behind."""

import json
import signal
import time

from harness.blocks import (
    BLOCK_SIZE,
    build_block,
    build_blocks,
    count_wrong_blocks,
    find_content,
    flip_bit,
)
from harness.deployment import Deployment, read_store
from harness.dev_cluster import DevCluster
from harness.disks import VOLATILE_DISK
from harness.nbd_client import WRITE
from harness.processes import read_log
from harness.verdicts import (
    Skipped,
    check_promise,
    register_case,
    require_condition,
    wait_until,
)


@register_case()
def torn_last_batch():
    """Under 0.1.0, node2 and node3 die, and node1 loses power within a WAL batch."""
    cluster, indexes = (
        DevCluster(3, {"wal_size": "8MiB"}, program="QVOL_OLD", disk=VOLATILE_DISK),
        range(24),
    )
    for volume in ("other", "disk"):
        cluster.create_volume(volume, size="16MiB")
    with cluster.connect_at_controller("node1", "other") as client:
        for _ in range(120):
            client.write(0, build_blocks("other volume", indexes))
    client = cluster.connect_at_controller()
    client.write(0, build_blocks("acknowledged", indexes))
    time.sleep(0.5)
    disk = cluster.disks["node1"]
    path, offset = find_content(
        [disk.mount_point / "wal"], build_block("acknowledged", indexes[-1])
    )
    disk.send_command(
        f"cut_at {disk.find_device_sector(path, offset + 12 * BLOCK_SIZE)}"
    )
    cluster.kill_nodes("node2", "node3")
    client.send_request(WRITE, 0, build_blocks("unanswered", indexes))
    if not wait_until(disk.is_power_cut, 5, 0.01):
        raise Skipped("the batch did not reach the sector")
    cluster.kill_nodes("node1")
    disk.restore_power()
    for name in cluster.nodes:
        cluster.upgrade_nodes(name)
        time.sleep(3)
    for name in cluster.nodes:
        with cluster.connect_at_controller(name) as client:
            counts = count_wrong_blocks(client, ["acknowledged", "unanswered"], indexes)
        check_promise(not counts, f"through {name}, blocks read as {counts}")


@register_case()
def damaged_last_batch():
    """node3 misses a write. node1 and node2 crash, and one bit of it flips in node2's WAL."""
    cluster = DevCluster(3, {"wal_size": "8MiB"}, program="QVOL_OLD")
    cluster.create_volume(size="16MiB")
    client = cluster.connect_at_controller()
    client.write_block(0, "old")
    time.sleep(2)
    cluster.kill_nodes("node3")
    client.write_block(0, "new")
    cluster.kill_nodes("node2", "node1")
    flip_bit(
        *find_content(
            [cluster.nodes["node2"].data_directory / "wal"], build_block("new", 0)
        )
    )
    cluster.upgrade_nodes("node2", "node3")
    time.sleep(3)
    label = cluster.try_read_label("node3", timeout=15)
    check_promise(
        label in ("new", "timeout"),
        f"the block that was acknowledged as 'new' reads as {label!r}",
    )
    cluster.upgrade_nodes("node1")
    label = cluster.try_read_label("node3")
    check_promise(label == "new", f"with all hosts up, the block reads as {label!r}")


def upgrade_all_but_reconciler(node_count):
    """Returns the cluster and its upgraded hosts, of which the first three hold `disk`."""
    cluster = Deployment(node_count, program="QVOL_OLD")
    reconciler = require_condition(
        lambda: read_store().get("leader"), 30, "a reconciler"
    )
    hosts = [name for name in cluster.nodes if name != reconciler]
    cluster.create_volume(nodes=hosts[:3], size="64MiB")
    cluster.upgrade_nodes(*hosts)
    cluster.wait_until_healthy(via=hosts[3])
    return cluster, hosts


@register_case()
def drain_beside_old_reconciler():
    cluster, hosts = upgrade_all_but_reconciler(5)
    result = cluster.try_cli(f"host drain {hosts[2]}", via=hosts[0], timeout=90)
    check_promise(
        result.returncode == 0,
        f"the drain of one empty volume has returncode={result.returncode} after at most 90 s",
    )


@register_case()
def recover_beside_old_reconciler():
    """After a recovery from a stale copy, a host returns with the last copy of a write."""
    cluster, hosts = upgrade_all_but_reconciler(6)
    stale_host, returning_host, dead_host, via, _ = hosts
    old_id = cluster.show_volume(via=via)["id"]
    with cluster.connect_client(via) as client:
        client.write_block(0, "old")
        time.sleep(1)
        cluster.stop_nodes(stale_host)
        client.write_block(0, "new")
    time.sleep(1)
    cluster.kill_nodes(returning_host, dead_host)
    cluster.start_nodes(stale_host)
    # `recover` is refused for as long as a host of another release is heard.
    (old_host,) = set(cluster.nodes) - set(hosts)
    cluster.signal_nodes(signal.SIGSTOP, old_host)
    cluster.retry_cli("volume recover disk --dry-run", via=via)
    cluster.run_cli("volume recover disk --yes", via=via)
    cluster.signal_nodes(signal.SIGCONT, old_host)
    cluster.start_nodes(returning_host)
    is_deleted = wait_until(
        lambda: "deleting a leftover replica" in read_log(returning_host), 70, 1
    )
    check_promise(
        not is_deleted, f"the last copy of an acknowledged write has {is_deleted=}"
    )
    cluster.upgrade_nodes(old_host)
    command = f"volume recover disk --id {old_id} --from {returning_host}"
    cluster.retry_cli(f"{command} --dry-run", via=via)
    report = json.loads(cluster.run_cli(f"{command} --yes --json", via).stdout)
    assert cluster.try_read_label(via, report["new_name"]) == "new"


@register_case(timeout=300, core_count=2)
def pending_create():
    """0.1.0 has placed creates, but not finished them."""
    cluster = Deployment(program="QVOL_OLD")
    cluster.create_volume("first")

    def list_placed_names():
        intents = (
            item
            for item in read_store().items()
            if item[0].startswith("intents/create/")
        )
        return [
            key.split("/")[-1] for key, value in intents if '"placement":[' in value
        ]

    process = cluster.start_cli(
        "volume create disk --size 64MiB --count 1000", log_name="create"
    )

    def pause_at_placed_create():
        """The nodes run for 5 ms at a time, because all creates can end during one read of the store."""
        cluster.signal_nodes(signal.SIGCONT, *cluster.nodes)
        time.sleep(0.005)
        cluster.signal_nodes(signal.SIGSTOP, *cluster.nodes)
        # The second read follows any transaction that was in flight.
        return list_placed_names() and list_placed_names()

    require_condition(pause_at_placed_create, 120, "a placed create", 0.001)
    cluster.kill_nodes(*cluster.nodes)
    process.kill()
    names = list_placed_names()
    assert names, "no create was between placement and completion"
    cluster.upgrade_nodes(*cluster.nodes)
    cluster.wait_for_hosts()
    wait_until(lambda: not list_placed_names(), 75, 1)
    pending_count = len(list_placed_names())
    check_promise(
        not pending_count,
        f"{pending_count} of {len(names)} placed creates are still pending",
    )
    cluster.try_cli(f"volume delete {names[0]} --force")
    result = cluster.try_cli(f"volume create {names[0]} --size 64MiB")
    check_promise(
        result.returncode == 0, f"a create after the deletion says {result.text!r}"
    )


@register_case()
def command_line_beside_old_seed():
    """The first seed still runs 0.1.0, and reaches no upgraded host."""
    cluster = Deployment(4, program="QVOL_OLD")
    cluster.create_volume(nodes=["node2", "node3", "node4"], size="16MiB")
    cluster.upgrade_nodes("node2", "node3", "node4")
    cluster.wait_until_healthy(via="node2")
    counts = cluster.query_json("status")["volumes"]
    check_promise(counts["healthy"] == 1, f"status counts the volumes as {counts}")
    cluster.stop_nodes("node2", "node3", "node4")
    result = cluster.try_cli("status")
    check_promise(
        result.returncode != 0 and "another release" in result.text,
        f"with only the old node up, status says {result.text!r}",
    )
