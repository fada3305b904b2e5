"""A recovery from a source with a defective map accepts writes, or returns no wrong data.

Each case checks one of the two. With only two voters, a timeout of the requests passes.
"""

import os
import time

from harness.blocks import (
    BLOCK_SIZE,
    build_block,
    flip_bit,
    get_label,
    overwrite_file,
    read_file,
)
from harness.dev_cluster import DevCluster
from harness.disks import VOLATILE_DISK
from harness.mapped_files import read_blocks
from harness.nbd_client import READ, WRITE
from harness.verdicts import check_promise, register_case, require_condition


def store_block(cluster, index):
    cluster.write_block("node1", index=index)
    cluster.find_block("node1", index=index)
    time.sleep(2)


def write_scattered_blocks(cluster):
    """Gives the map several leaves. A start reads only their parent."""
    with cluster.connect_client() as client:
        client.complete_requests(
            (WRITE, index * BLOCK_SIZE, b"s" * BLOCK_SIZE)
            for index in range(10, 1200, 2)
        )


@register_case("unreadable", "flipped", "intact")
def recover_from_unnoticed_table_defect(defect):
    """Only the recovery's copy reads the first leaf. `flipped` and `intact` are controls."""
    # Each copy takes 4 s, as that of a larger volume would.
    rates = {"resync_min_rate": "8MiB", "resync_max_rate": "8MiB"}
    cluster = DevCluster(
        5, {"wal_size": "8MiB", **rates}, disk=VOLATILE_DISK, disk_nodes=["node1"]
    )
    cluster.create_volume(size="32MiB")
    cluster.fill_volume("node1", 32)
    cluster.write_block("node1", index=1000)
    time.sleep(5)
    cluster.stop_nodes("node1")
    if defect == "unreadable":
        cluster.disks["node1"].add_bad_sectors(*cluster.find_leaf("node1"), 512)
    elif defect == "flipped":
        cluster.corrupt_leaf("node1")
    cluster.kill_nodes("node2", "node3")
    cluster.start_nodes("node1")
    time.sleep(3)
    process = cluster.start_cli("volume recover disk --yes", log_name="recover")
    require_condition(
        lambda: process.poll() is not None or cluster.search_logs("stops voting"),
        120,
        "the end of `recover`",
    )
    names = (volume["name"] for volume in cluster.query_json("volume list"))
    (cluster.volume_name,) = (name for name in names if name != "disk")
    outcome = cluster.try_write_block("node4", timeout=15, index=2000)
    volume = cluster.show_volume()
    check_promise(
        outcome == "done",
        f"a write gave {outcome}, and the volume is {volume['state']}",
    )
    assert process.wait(60) == 0


@register_case("old_file", "old_page", "flipped", "intact")
def table_defect_on_damaged_source_with_two_voters(defect):
    """The source had lost its WAL, and only one other host is left. `intact` is the control."""
    cluster = DevCluster(4, {"wal_size": "8MiB"})
    cluster.create_volume()

    store_block(cluster, 0)
    directory = cluster.nodes["node1"].mapped_directory
    old_content = read_file(directory / "data-0")
    old_page = read_blocks(*cluster.find_leaf("node1"))
    store_block(cluster, 1)
    cluster.kill_nodes("node1", "node2", "node3")
    os.truncate(directory / "wal", 0)
    cluster.start_nodes("node1")
    cluster.recover_volume("--from node1")
    cluster.find_block("node4", index=1)
    assert cluster.try_read_label("node1", index=1) == "data"
    time.sleep(4)
    cluster.stop_nodes("node1")
    if defect == "old_file":
        (directory / "data-0").write_bytes(old_content)
    elif defect == "old_page":
        overwrite_file(*cluster.find_leaf("node1"), old_page)
    elif defect == "flipped":
        cluster.corrupt_leaf("node1")
    cluster.start_nodes("node1")

    def read_labels(client):
        client.write_block(5000)  # Moves the controller and the reads to node1.
        time.sleep(4)
        replies = client.run_requests(
            [(READ, index * BLOCK_SIZE, BLOCK_SIZE) for index in (1, 2) * 5], 1
        )
        return [it.errno or get_label(it.data) for it in replies]

    labels = cluster.try_client("node1", cluster.volume_name, 8, read_labels)
    cluster.try_cli(f"volume show {cluster.volume_name}")
    check_promise(
        labels in ("timeout", ["data", "zeroes"] * 5),
        f"alternating reads of blocks 1 and 2 gave {labels}",
    )


@register_case("outdated", "intact")
def recover_from_unnoticed_outdated_page(defect):
    """The device has lost a write of the first leaf, whose address holds an older version."""
    cluster = DevCluster(5, {"wal_size": "8MiB"})
    cluster.create_volume()
    write_scattered_blocks(cluster)
    store_block(cluster, 0)
    old_page = read_blocks(*cluster.find_leaf("node1"))
    store_block(cluster, 1)
    store_block(cluster, 5000)
    cluster.stop_nodes("node1")
    cluster.kill_nodes("node2", "node3")
    if defect == "outdated":
        overwrite_file(*cluster.find_leaf("node1"), old_page)
    cluster.start_nodes("node1")
    cluster.recover_volume()
    label = cluster.try_read_label("node1", timeout=10, index=1)
    check_promise(
        label in ("data", "EIO"),
        f"block 1 reads as {label}; log lines: {cluster.search_logs('ERROR|table|corrupt')}",
    )


@register_case("reverted", "flipped")
def second_defect_beside_unreadable_sector(defect):
    """The source cannot read the first leaf. At two voters, another is flipped, or reverted with its block."""
    cluster = DevCluster(
        4, {"wal_size": "8MiB"}, disk=VOLATILE_DISK, disk_nodes=["node1"]
    )
    cluster.create_volume(size="32MiB")
    write_scattered_blocks(cluster)
    cluster.write_block("node1")
    store_block(cluster, 600)
    block_location = cluster.find_block("node1", index=600)
    old_page = read_blocks(*cluster.find_leaf("node1", 600))
    with cluster.connect_client("node1") as client:
        client.write_block(600, "new")
    cluster.find_block("node1", "new", 600)
    time.sleep(2)
    cluster.stop_nodes("node1")
    cluster.kill_nodes("node2", "node3")
    cluster.disks["node1"].add_bad_sectors(*cluster.find_leaf("node1"), 512)
    cluster.start_nodes("node1")
    cluster.recover_volume()
    require_condition(
        lambda: cluster.search_logs("node4 became a voter"), 90, "a second voter"
    )
    cluster.write_block("node1", index=5000)
    cluster.stop_nodes("node1")
    # Otherwise the repeated reads of that leaf make node1 late, and node4 answers.
    cluster.disks["node1"].send_command("bad_end 0")
    location = cluster.find_leaf("node1", 600)
    if defect == "reverted":
        overwrite_file(*location, old_page)
        overwrite_file(*block_location, build_block("data", 600))
    else:
        flip_bit(location[0], location[1] + 7)
    cluster.start_nodes("node1")
    index, expected = (600, "new") if defect == "reverted" else (601, "zeroes")
    with cluster.connect_client("node1") as client:
        client.write_block(5000)  # Moves the controller and the reads to node1.
        replies = []
        for _ in range(10):
            time.sleep(0.5)
            replies += client.run_requests([(READ, index * BLOCK_SIZE, BLOCK_SIZE)], 1)
    labels = [it.errno or get_label(it.data) for it in replies]
    check_promise(set(labels) == {expected}, f"reads of block {index} gave {labels}")
