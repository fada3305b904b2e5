"""A volume regains three replicas, however often its controller moves and however busy its guest is."""

import itertools
import os
import signal
import time

from harness.blocks import BLOCK_SIZE, MIB, build_blocks, overwrite_file
from harness.dev_cluster import DevCluster
from harness.mapped_files import locate_address, read_maps
from harness.nbd_client import WRITE
from harness.processes import start_process, start_thread
from harness.routed_cluster import RoutedCluster
from harness.verdicts import check_promise, register_case, require_condition, wait_until

# 160 MiB then take 80 s, as 40 GiB do by default.
SLOW_RESYNC = {"resync_max_rate": "2MiB", "resync_min_rate": "2MiB"}


def check_replacement(cluster, timeout):
    is_replaced = bool(
        wait_until(lambda: cluster.search_logs("replaced node3"), timeout, 1)
    )
    removal_count = len(cluster.search_logs("removed the learner"))
    check_promise(
        is_replaced,
        f"within {timeout} s, {is_replaced=}, and a learner was removed {removal_count} times",
    )


def start_alternating_jobs(cluster, interval):
    """Each job writes for 2 s and disconnects, through node1 and node2 in turn."""

    def run_jobs():
        for name in itertools.cycle(["node1", "node2"]):
            with cluster.connect_client(name) as client:
                for _ in range(20):
                    client.write_block(4096)
                    time.sleep(0.1)
            time.sleep(interval - 2)

    return start_thread(run_jobs)


def start_heavy_guest(cluster, options):
    command = f"fio --name=guest --thread --ioengine=nbd --rw=write --bs=256k --iodepth=4 --time_based --runtime=300 {options}"
    return start_process(
        *command.split(), f"--uri={cluster.get_uri('node1')}", log_name="fio"
    )


@register_case()
def jobs_on_changing_hosts():
    cluster = DevCluster(5, {"replace_delay": "20s"})
    cluster.create_volume()
    cluster.wait_until_healthy()
    cluster.kill_nodes("node3")
    jobs = start_alternating_jobs(cluster, 12)
    check_replacement(cluster, 120)
    assert jobs.is_alive()


@register_case(timeout=330)
def unrepairable_block_and_takeovers():
    """node3 is dead and is drained. One block is corrupt on node1 and node2."""
    cluster = DevCluster(4)
    cluster.create_volume(size="64MiB")
    with cluster.connect_client() as client:
        client.write(0, build_blocks("data", range(2048)))
    time.sleep(12)
    cluster.kill_nodes("node3")
    for name in ("node1", "node2"):
        cluster.corrupt_block(name)
    cluster.run_cli("host drain node3 --no-wait")
    jobs = start_alternating_jobs(cluster, 40)
    check_replacement(cluster, 240)
    assert jobs.is_alive()


@register_case(timeout=330, core_count=2)
def target_with_short_pauses():
    """The only possible target pauses for 0.6 s every 8 s, beside a guest that writes 80 MiB/s."""
    cluster = DevCluster(4, SLOW_RESYNC)
    cluster.create_volume()
    cluster.fill_volume("node1", 160)
    guest = start_heavy_guest(cluster, "--size=32m --rate=80m")
    cluster.kill_nodes("node3")
    cluster.run_cli("host drain node3 --no-wait")

    def pause_target():
        while True:
            time.sleep(7.4)
            cluster.signal_nodes(signal.SIGSTOP, "node4")
            time.sleep(0.6)
            cluster.signal_nodes(signal.SIGCONT, "node4")

    start_thread(pause_target)
    check_replacement(cluster, 215)
    assert guest.poll() is None


@register_case(timeout=330, core_count=3)
def target_with_packet_loss():
    """The target loses 1% of its packets, beside a guest that writes 200 MiB/s."""
    cluster = RoutedCluster(4, {"wal_size": "16MiB", **SLOW_RESYNC})
    cluster.create_volume()
    cluster.fill_volume("node1", 160)
    guest = start_heavy_guest(cluster, "--size=8m --rate=200m")
    cluster.kill_nodes("node3")
    cluster.impair_paths(
        "node4", ["node1", "node2"], "numgen random mod 1000 lt 10 drop"
    )
    cluster.run_cli("host drain node3 --no-wait")
    check_replacement(cluster, 240)
    assert guest.poll() is None


@register_case()
def corrupt_source():
    """All 128 MiB of the learner's first source are corrupt. The other voter is intact."""
    cluster = DevCluster(4)
    cluster.create_volume()
    client = cluster.connect_at_controller()
    client.complete_requests(
        [(WRITE, index * MIB, os.urandom(MIB)) for index in range(128)], 1
    )
    time.sleep(15)
    directory = cluster.nodes["node2"].data_directory
    for run in read_maps(directory)[0].runs:
        data = b"\xff" * run.block_count * BLOCK_SIZE
        overwrite_file(*locate_address(directory, run.address), data)
    cluster.kill_nodes("node3")
    cluster.run_cli("host drain node3 --no-wait")
    check_replacement(cluster, 90)


@register_case()
def short_resync_beside_rebuild():
    """node4 misses one write of a small volume while a large one is rebuilt onto it."""
    cluster = DevCluster(4, SLOW_RESYNC)
    cluster.create_volume("large")
    cluster.create_volume(nodes=["node1", "node2", "node4"], size="64MiB")
    cluster.fill_volume("node1", 200, "large")
    client = cluster.connect_at_controller()
    cluster.kill_nodes("node3")
    cluster.run_cli("host drain node3 --no-wait")
    require_condition(
        lambda: "node4" in cluster.list_replica_hosts("large"), 60, "the learner"
    )
    time.sleep(3)
    cluster.stop_nodes("node4")
    client.write(0, os.urandom(MIB))
    time.sleep(1)
    cluster.start_nodes("node4")
    is_healthy = wait_until(lambda: cluster.show_volume()["state"] == "healthy", 30, 1)
    check_promise(
        is_healthy, f"within 30 s of the start of a resync of 1 MiB, {is_healthy=}"
    )


@register_case()
def flapping_host():
    """Each outage is shorter than `replace_delay`, and each return too short for the resync."""
    cluster = DevCluster(4, {"replace_delay": "8s", **SLOW_RESYNC})
    cluster.create_volume(size="80MiB")
    cluster.kill_nodes("node3")
    cluster.fill_volume("node1", 80)
    for _ in range(4):
        cluster.start_nodes("node3")
        time.sleep(3)
        cluster.kill_nodes("node3")
        time.sleep(3)
        if "node4" in cluster.list_replica_hosts():
            break
    hosts = cluster.list_replica_hosts()
    check_promise("node4" in hosts, f"after four outages, the replicas are on {hosts}")


@register_case()
def obsolete_replacement():
    """node3 returns while node4 is rebuilt in its place. node2 then loses its disk, and later node1 dies."""
    cluster = DevCluster(4, {"replace_delay": "10s", **SLOW_RESYNC})

    def is_complete(name):
        return any(
            it["node"] == name and it["state"] == "complete"
            for it in cluster.show_volume()["replicas"]
        )

    cluster.create_volume(size="80MiB")
    cluster.fill_volume("node1", 80)
    cluster.wait_until_healthy()
    cluster.kill_nodes("node3")
    require_condition(
        lambda: "node4" in cluster.list_replica_hosts(), 30, "the learner"
    )
    cluster.start_nodes("node3")
    require_condition(lambda: is_complete("node3"), 15, "node3's resync")
    cluster.kill_nodes("node2")
    cluster.wipe_node("node2")
    cluster.start_nodes("node2")
    lines = require_condition(
        lambda: cluster.search_logs("as a voter"), 120, "a replacement", 1
    )
    time.sleep(3)
    cluster.kill_nodes("node1")
    outcome = cluster.try_write_block("node4")
    check_promise(outcome == "done", f"a write gave {outcome} after {lines}")


@register_case()
def voter_reboots_during_rebuild():
    """node3 is away until node4, in its rack, is a learner. node2 is down when that copy ends."""
    racks = {"node1": "a", "node2": "b", "node3": "c", "node4": "c"}
    settings = {f"{name}.rack": rack for name, rack in racks.items()}
    rates = {"resync_max_rate": "8MiB", "resync_min_rate": "8MiB"}
    cluster = DevCluster(4, {**settings, **rates, "replace_delay": "40s"})
    cluster.create_volume(size="64MiB")
    cluster.fill_volume("node1", 64)
    cluster.connect_at_controller().disconnect()
    cluster.kill_nodes("node3")
    require_condition(
        lambda: "node4" in cluster.list_replica_hosts(), 90, "the learner"
    )
    cluster.start_nodes("node3")
    time.sleep(2)
    cluster.stop_nodes("node2")
    time.sleep(20)
    cluster.start_nodes("node2")
    cluster.wait_until_healthy()
    hosts = cluster.list_replica_hosts()
    check_promise(
        len({racks[host] for host in hosts}) == 3, f"the replicas are on {hosts}"
    )
