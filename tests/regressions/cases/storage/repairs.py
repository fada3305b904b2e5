"""Damage is found before it costs a majority, and what is intact stays usable."""

import threading
import time

from harness.blocks import BLOCK_SIZE, MIB, flip_bit
from harness.dev_cluster import DevCluster
from harness.disks import VOLATILE_DISK
from harness.guest import Guest
from harness.mapped_files import locate_address, read_blocks, read_maps
from harness.nbd_client import READ, TRIM, WRITE
from harness.processes import read_log, run_command
from harness.verdicts import check_promise, register_case, require_condition, wait_until


@register_case("read", "partial_write", "wiped_host")
def short_read_error_on_only_copy(variant):
    """node3 is dead or wiped, and node2 lacks the block. Reads of node1's disk fail for a few seconds."""
    cluster = DevCluster(
        3,
        {"wal_size": "16MiB", "resync_max_rate": "16MiB"},
        disk=VOLATILE_DISK,
        disk_nodes=["node1"],
    )
    cluster.create_volume()
    guest = cluster.connect_at_controller("node1", "disk@guest")
    guest.socket.settimeout(30)
    cluster.kill_nodes("node2")
    guest.complete_requests(
        [(WRITE, index * MIB, b"d" * MIB) for index in range(96)], 1
    )
    time.sleep(4)
    cluster.kill_nodes("node3")
    if variant == "wiped_host":
        cluster.wipe_node("node3")
        cluster.start_nodes("node3")
    cluster.start_nodes("node2")
    guest.write_block(0)
    if variant == "wiped_host":
        require_condition(
            lambda: cluster.search_logs("added a learner"), 20, "the learner"
        )
    cluster.disks["node1"].send_command("read_error 1000")
    seconds = 5 if variant == "wiped_host" else 1
    threading.Timer(
        seconds, cluster.disks["node1"].send_command, ["read_error 0"]
    ).start()
    outcome = guest.try_request(
        *(
            (WRITE, 95 * MIB, b"x" * 512)
            if variant == "partial_write"
            else (READ, 95 * MIB, BLOCK_SIZE)
        )
    )
    check_promise(outcome == "done", f"the request gave {outcome}")


@register_case()
def scrub_of_cached_table():
    """One byte of a leaf goes bad while a guest of another volume keeps the node's caches in use."""
    cluster = DevCluster()
    cluster.create_volume()
    cluster.fill_volume("node1", 16)
    time.sleep(5)
    path, offset = cluster.find_leaf("node2", 1000)
    directory = cluster.nodes["node2"].data_directory
    cluster.create_volume("other")
    Guest(cluster.nodes["node1"].nbd_socket, "other@guest")
    flip_bit(path, offset + BLOCK_SIZE - 1)
    damaged_leaf = read_blocks(path, offset)
    time.sleep(9)
    cluster.run_cli("volume scrub disk")

    def is_rewritten_or_replaced():
        addresses = (leaf.address for it in read_maps(directory) for leaf in it.leaves)
        pages = (read_blocks(*locate_address(directory, it)) for it in addresses)
        return damaged_leaf not in pages

    is_repaired = wait_until(is_rewritten_or_replaced, 40)
    check_promise(is_repaired, f"within 40 s of a scrub, the leaf has {is_repaired=}")


@register_case()
def replica_in_doubt_on_half_full_disk():
    """There is no spare host, and the disk has no room for a second copy."""
    cluster = DevCluster(
        3, {"wal_size": "8MiB", "replace_delay": "5s", "capacity": "256MiB"}
    )
    cluster.create_volume()
    cluster.fill_volume("node1", 128)
    time.sleep(5)
    cluster.kill_nodes("node3")
    cluster.corrupt_leaf("node3")
    cluster.start_nodes("node3")
    cluster.retry_cli("volume scrub disk")
    require_condition(lambda: "stops voting" in read_log("node3"), 20, "the doubt")
    time.sleep(1)
    is_healthy = wait_until(lambda: cluster.show_volume()["state"] == "healthy", 30, 1)
    check_promise(is_healthy, f"within 30 s of the doubt, {is_healthy=}")


@register_case()
def rebuild_after_many_discards():
    """A guest keeps 2.5 MiB, and writes and trims temporary files beside them. An empty host has 256 MiB."""
    cluster = DevCluster(
        4, {"wal_size": "8MiB", "replace_delay": "3s", "capacity": "256MiB"}
    )
    cluster.create_volume(size="2GiB")
    guest = cluster.connect_client("node1", "disk@guest")
    for start in range(0, 20 * 64 * MIB, 64 * MIB):
        for index in range(32):
            guest.write_block((start + index * MIB) // BLOCK_SIZE)
        guest.complete_requests(
            [
                (WRITE, start + 32 * MIB, b"t" * 32 * MIB),
                (TRIM, start + 32 * MIB, 32 * MIB),
            ],
            1,
        )
        time.sleep(0.6)
    time.sleep(4)
    cluster.kill_nodes("node3")
    is_replaced = bool(wait_until(lambda: cluster.search_logs("replaced node3"), 18, 1))
    check_promise(is_replaced, f"within six times replace_delay, {is_replaced=}")


@register_case()
def declare_exact_under_running_controller():
    """A replacement would take over two minutes."""
    cluster = DevCluster(3, {"resync_min_rate": "1MiB", "resync_max_rate": "1MiB"})
    cluster.create_volume()
    cluster.fill_volume("node1", 150)
    cluster.wait_until_healthy(controller="node1")
    time.sleep(2)
    cluster.kill_nodes("node3")
    directory = cluster.nodes["node3"].data_directory
    original = directory.rename(directory.with_suffix(".original"))
    run_command("cp", "-a", original, directory)
    cluster.start_nodes("node3")

    def list_faults():
        return [it["fault"] for it in cluster.show_volume()["replicas"] if it["fault"]]

    require_condition(lambda: list_faults() == ["lost"], 20, "the doubt")
    time.sleep(3)  # The controller learns of it.
    cluster.run_cli("host declare-exact node3")
    is_readmitted = wait_until(lambda: not list_faults(), 30, 1)
    check_promise(is_readmitted, f"within 30 s of the declaration, {is_readmitted=}")
