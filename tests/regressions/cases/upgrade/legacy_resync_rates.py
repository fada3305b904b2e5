"""A resync of blocks of zeroes that 0.1.0 stored keeps to `resync_min_rate` and `resync_max_rate`."""

import os
import shutil
import time
from pathlib import Path

from harness.blocks import BLOCK_SIZE, MIB
from harness.deployment import Deployment
from harness.processes import run_command
from harness.verdicts import check_promise, register_case, wait_until

DATA_MIB = 160


def create_upgraded_cluster(variant):
    """Unless `variant` is `no_zeroes`, the guest has written zeroes to every eighth block."""
    rates = {"resync_min_rate": "16MiB", "resync_max_rate": "16MiB"}
    cluster = Deployment(5, rates if "limited" in variant else {}, "QVOL_OLD")
    cluster.create_volume()
    zero_bytes = 0 if "no_zeroes" in variant else BLOCK_SIZE
    data = (bytes(zero_bytes) + os.urandom(8 * BLOCK_SIZE - zero_bytes)) * 32
    with cluster.connect_at_controller() as client:
        for index in range(DATA_MIB):
            client.write(index * MIB, data)
    time.sleep(3)
    cluster.upgrade_nodes(*cluster.nodes)
    cluster.wait_for_hosts()
    cluster.connect_at_controller().disconnect()
    return cluster


@register_case("zeroes", "no_zeroes")
def write_after_recover(variant):
    """Writes wait for the second replica, whose copy takes 10 s at `resync_min_rate`."""
    cluster = create_upgraded_cluster(variant)
    cluster.kill_nodes("node2", "node3")
    cluster.retry_cli("volume recover disk --dry-run")
    cluster.try_recover_volume(timeout=10)
    result = cluster.try_write_block("node1")
    cluster.try_cli("status")
    check_promise(result == "done", f"40 s after recover, a write gave {result!r}")


@register_case("zeroes", "no_zeroes")
def rebuild_after_disk_replacement(variant):
    """The rebuild takes 10 s at `resync_min_rate`."""
    cluster = create_upgraded_cluster(variant)
    cluster.kill_nodes("node3")
    shutil.rmtree(cluster.nodes["node3"].data_directory)
    cluster.nodes["node3"].data_directory.mkdir()
    run_command(*cluster.build_host_command("node3", "format --plain-directory"))
    cluster.start_nodes("node3")
    has_finished = wait_until(lambda: cluster.search_logs("resync finished"), 40, 1)
    cluster.try_cli("status")
    check_promise(has_finished, f"the rebuild of {DATA_MIB} MiB did not end in 40 s")


@register_case("limited_zeroes", "limited_no_zeroes")
def traffic_of_dead_hosts_replacement(variant):
    def get_loopback_bytes():
        lines = Path("/proc/net/dev").read_text().splitlines()
        return next(int(line.split()[1]) for line in lines if "lo:" in line)

    cluster = create_upgraded_cluster(variant)
    cluster.kill_nodes("node3")
    cluster.retry_cli("volume move disk --from node3 --to node4 --no-wait")
    rates = []
    for _ in range(6):
        start_time, start_bytes = time.monotonic(), get_loopback_bytes()
        time.sleep(2)
        mib_count = (get_loopback_bytes() - start_bytes) / MIB
        rates.append(round(mib_count / (time.monotonic() - start_time)))
    check_promise(max(rates) < 32, f"resync_max_rate=16MiB, traffic={rates} MiB/s")
