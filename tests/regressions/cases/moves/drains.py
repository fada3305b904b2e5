"""A drain ends when its host is empty and not before, and a cancelled drain stays cancelled."""

import shutil
import signal
import time
from itertools import pairwise

from harness.deployment import Deployment, read_store, run_etcdctl
from harness.dev_cluster import DevCluster
from harness.disks import XFS_DISK, LoopDisk
from harness.guest import Guest
from harness.network import isolate_node, restart_with_own_group
from harness.processes import read_log, run_command, start_process
from harness.verdicts import (
    Skipped,
    check_promise,
    register_case,
    require_condition,
    wait_until,
)

LAST_HOSTS = ["node3", "node4", "node5"]


def check_drain_ends(cluster, name, timeout, via=None):
    result = cluster.try_cli(f"host drain {name}", via=via, timeout=timeout)
    check_promise(
        result.returncode == 0,
        f"after at most {timeout} s, the drain has returncode={result.returncode}",
    )


@register_case(timeout=330)
def host_with_only_intact_copy():
    """node3 misses a write, node2's copy of it is corrupt, and node1 is switched off and drained."""
    cluster = DevCluster(4)
    cluster.create_volume(size="64MiB")
    cluster.wait_until_healthy()
    cluster.kill_nodes("node3")
    cluster.write_block("node2")
    time.sleep(6)
    cluster.stop_nodes("node1", "node2")
    cluster.corrupt_block("node2")
    cluster.start_nodes("node2", "node3")
    check_drain_waits_for_repair(cluster)


@register_case(timeout=330)
def dead_host_beside_two_corrupt_copies():
    """node1 is switched off and drained, and both other copies of a block are corrupt."""
    check_drain_waits_for_repair(corrupt_copies_beside_dead_host())


def corrupt_copies_beside_dead_host():
    """Returns a cluster in which only the dead node1 has an intact copy of block 0."""
    cluster = DevCluster(4)
    cluster.create_volume(size="64MiB")
    cluster.wait_until_healthy()
    cluster.write_block("node2")
    for name in ("node1", "node2", "node3"):
        cluster.find_block(name)
    time.sleep(6)
    cluster.kill_nodes("node1")
    for name in ("node2", "node3"):
        cluster.stop_nodes(name)
        cluster.corrupt_block(name)
        cluster.start_nodes(name)
    return cluster


def check_drain_waits_for_repair(cluster):
    drain = cluster.start_cli("host drain node1", log_name="drain")
    require_condition(
        lambda: "retained to repair" in cluster.try_cli("volume show disk").text,
        200,
        "a retained replica",
        5,
    )
    wait_until(lambda: drain.poll() is not None, 30)
    check_promise(
        drain.poll() != 0,
        f"beside the retained replica, the drain says {read_log('drain')!r}",
    )
    cluster.start_nodes("node1")
    require_condition(
        lambda: cluster.try_read_label("node2") == "data", 40, "the block's repair", 2
    )


@register_case()
def host_in_lost_rack():
    """All 6 hosts of one of three racks are dead. 10 healthy hosts could take the replica."""
    cluster = DevCluster(18, {"wal_size": "8MiB", "replace_delay": "30s"}, "--racks 3")
    cluster.create_volume(size="16MiB")
    cluster.fill_volume("node1", 2)
    cluster.wait_until_healthy()
    cluster.kill_nodes(
        *(
            name
            for name, node in cluster.nodes.items()
            if node.rack == cluster.nodes["node3"].rack
        )
    )
    time.sleep(10)
    check_drain_ends(cluster, "node3", 150)


@register_case()
def isolated_reconciler():
    """The reconciler is cut off from its peers, and reaches etcd."""
    cluster = DevCluster(5, options="--store etcd")
    group_ids = {name: restart_with_own_group(cluster, name) for name in cluster.nodes}
    cluster.wait_for_hosts()
    reconciler = cluster.get_reconciler()
    others = [name for name in cluster.nodes if name != reconciler]
    cluster.create_volume(nodes=[*others[:2], reconciler], size="16MiB")
    cluster.fill_volume(others[0], 2)
    cluster.wait_until_healthy()
    if cluster.get_reconciler() != reconciler:
        raise Skipped("the reconciler changed before the fault")
    isolate_node(cluster, reconciler, group_ids[reconciler])
    time.sleep(10)
    check_drain_ends(cluster, reconciler, 120, others[0])


@register_case(timeout=300)
def volume_that_moved_back():
    """A replica moves away and back within 10 s. Its host dies later."""
    cluster = DevCluster(6, {"capacity": "1GiB"})
    time.sleep(14)
    reconciler = cluster.get_reconciler()
    first, second, source, target, _ = (
        name for name in cluster.nodes if name != reconciler
    )
    cluster.create_volume(nodes=[first, second, source], size="16MiB")
    time.sleep(3)
    cluster.run_cli(f"volume move disk --from {source} --to {target}")
    time.sleep(4)
    cluster.run_cli(f"volume move disk --from {target} --to {source}")
    time.sleep(70)
    cluster.kill_nodes(source)
    check_drain_ends(cluster, source, 90, first)


@register_case()
def target_pauses_during_drain():
    """One survey shows only two hosts that admit replicas, which must not end the command."""
    cluster = DevCluster(4)
    cluster.create_volume(nodes=["node1", "node2", "node3"], size="16MiB")
    cluster.fill_volume("node1", 8)
    cluster.wait_until_healthy()
    cluster.run_cli("host resync-limits --max-rate 1MiB")
    command = cluster.build_command("host drain node3", via="node1")
    drain = start_process(*command, log_name="drain")
    require_condition(lambda: cluster.show_volume()["is_moving"], 60, "the move")
    cluster.signal_nodes(signal.SIGSTOP, "node4")
    time.sleep(2.5)
    cluster.signal_nodes(signal.SIGCONT, "node4")
    returncode = drain.wait(120)
    check_promise(returncode == 0, f"the drain has {returncode=}: {read_log('drain')}")


def start_slow_drain_of_dead_host(mib_count):
    cluster = DevCluster(5)
    cluster.create_volume(nodes=LAST_HOSTS, size="64MiB")
    cluster.fill_volume("node3", mib_count)
    cluster.wait_until_healthy()
    cluster.run_cli("host resync-limits --max-rate 1MiB")
    cluster.kill_nodes("node5")
    cluster.run_cli("host drain node5 --no-wait")
    return cluster


@register_case()
def cancel_for_dead_host():
    cluster = start_slow_drain_of_dead_host(64)
    require_condition(lambda: cluster.show_volume()["is_moving"], 60, "the move")
    result = cluster.try_cli("host drain node5 --cancel")
    require_condition(
        lambda: not cluster.show_volume()["is_moving"], 120, "the move's end", 1
    )
    hosts = cluster.list_replica_hosts()
    check_promise(
        "node5" in hosts,
        f"after --cancel with returncode={result.returncode}, the replicas are on {hosts}",
    )


def check_drain_stays_cancelled(cluster, name, seconds):
    time.sleep(seconds)
    is_draining, hosts = (
        cluster.get_host(name)["is_draining"],
        cluster.list_replica_hosts("new"),
    )
    check_promise(
        not is_draining and name in hosts,
        f"after the restore, {name} has {is_draining=}, and `new` is on {hosts}",
    )


@register_case()
def sqlite_restore_after_cancel():
    """The backup is from while the drained host was down."""
    cluster = start_slow_drain_of_dead_host(32)
    assert cluster.query_json("status --intents")
    store, backup = cluster.back_up_store()
    cluster.start_nodes("node5")
    cluster.run_cli("host drain node5 --cancel")
    require_condition(
        lambda: not cluster.query_json("status --intents"), 60, "the cancellation"
    )
    cluster.run_cli("host resync-limits --reset")
    cluster.wait_for_hosts()
    cluster.create_volume("new", LAST_HOSTS)
    backup.backup(store)
    check_drain_stays_cancelled(cluster, "node5", 40)


@register_case()
def etcd_restore_after_cancel():
    """The backup is from after the drain of the dead host had ended."""
    cluster, members = Deployment(4), ["node2", "node3", "node4"]
    cluster.create_volume(nodes=members)
    cluster.kill_nodes("node4")
    cluster.run_cli("host drain node4")
    snapshot = cluster.directory / "snapshot.db"
    run_etcdctl("snapshot", "save", snapshot)
    cluster.start_nodes("node4")
    cluster.run_cli("host drain node4 --cancel")
    require_condition(
        lambda: "intents/drain/node4" not in read_store(), 40, "the cancellation"
    )
    cluster.wait_for_hosts()
    cluster.create_volume("new", members)
    time.sleep(3)
    cluster.etcd.kill()
    cluster.etcd.wait()
    shutil.rmtree(cluster.directory / "etcd")
    run_etcdctl(
        "snapshot", "restore", snapshot, "--data-dir", cluster.directory / "etcd"
    )
    cluster.start_etcd()
    check_drain_stays_cancelled(cluster, "node4", 45)


@register_case()
def emptied_store_during_drain_of_dead_host():
    cluster = DevCluster(5, options="--store etcd")
    cluster.run_cli("volume create disk --size 16MiB --nodes node5 --count 8")
    for volume in cluster.query_json("volume list"):
        cluster.fill_volume("node1", 6, volume["name"])
    cluster.run_cli("host resync-limits --max-rate 1MiB")
    cluster.kill_nodes("node5")
    drain = cluster.start_cli("host drain node5", log_name="drain")
    require_condition(
        lambda: any(
            volume["is_moving"] for volume in cluster.query_json("volume list")
        ),
        60,
        "a move",
    )
    cluster.run_etcdctl("del", "--prefix", "/qvol/")
    has_ended = wait_until(lambda: drain.poll() is not None, 120)
    check_promise(has_ended, f"within 120 s, the drain command has {has_ended=}")


@register_case()
def error_of_blocked_drain():
    """No host has room. A node that is not the reconciler is asked."""
    cluster = DevCluster(4, {"wal_size": "16MiB", "node1.capacity": "100MiB"})
    cluster.create_volume(nodes=["node2", "node3", "node4"])
    cluster.fill_volume("node2", 96)
    time.sleep(4)
    via = next(name for name in cluster.nodes if name != cluster.get_reconciler())
    cluster.try_cli("host drain node4", via=via, timeout=30)
    [intent] = cluster.query_json("status --intents", via)
    check_promise(
        intent["last_error"],
        f"after 30 s, the drain's last_error on {via} is {intent['last_error']!r}",
    )


@register_case()
def host_with_failed_state_disk():
    disk = LoopDisk(**XFS_DISK)
    cluster = DevCluster(4, {"node3.state_directory": str(disk.mount_point)})
    cluster.create_volume()
    Guest(cluster.nodes["node1"].nbd_socket)
    run_command("xfs_io", "-x", "-c", "shutdown", disk.mount_point)
    time.sleep(10)
    check_drain_ends(cluster, "node3", 90)
    assert "node3" not in cluster.list_replica_hosts()
    assert cluster.get_metrics("node3")["qvol_disk_unavailable"] == 1


@register_case("2", "8")
def replaced_host_returns_after_more_replacements(count):
    """No disk is rolled back. node3 and `count` more voters are replaced while down, and the controller moves 20 times."""
    names = [f"node{index}" for index in range(3, 5 + int(count))]
    cluster = DevCluster(2 + len(names))
    cluster.create_volume(nodes=["node1", "node2", "node3"])
    cluster.fill_volume("node3", 1)
    cluster.fill_volume("node1", 1)
    time.sleep(4)
    for source, target in pairwise(names):
        cluster.stop_nodes(source)
        cluster.restart_nodes("node1")
        cluster.write_block("node1")
        cluster.retry_cli(f"volume move disk --from {source} --to {target}")
        for name in ["node2", "node1"] * (10 if source == "node3" else 0):
            cluster.connect_at_controller(name).disconnect()
    cluster.start_nodes("node3")
    time.sleep(15)
    kinds = cluster.list_problem_kinds()
    check_promise("replica_diverged" not in kinds, f"status has {kinds}")
