"""Damage to one disk is never served, although guest blocks have the CRC32C of a zero block."""

import os
import time

from harness.blocks import (
    BLOCK_SIZE,
    build_block,
    build_blocks,
    count_wrong_blocks,
    encode_label,
    find_content,
    overwrite_file,
)
from harness.dev_cluster import DevCluster
from harness.disks import VOLATILE_DISK
from harness.processes import run_command
from harness.verdicts import check_promise, register_case, wait_until

INDEXES = range(64)
WRITE_BACK_SECONDS = 6


class Scenario:
    def __init__(self, node_count=3, disk=None):
        self.cluster = DevCluster(node_count, {"wal_size": "8MiB"}, disk=disk)
        self.cluster.create_volume(size="16MiB")
        self.client = self.cluster.connect_at_controller()

    def write_blocks(self, label, request_block_count, wait_seconds=WRITE_BACK_SECONDS):
        for first in INDEXES[::request_block_count]:
            self.client.write(
                first * BLOCK_SIZE,
                build_blocks(label, range(first, first + request_block_count)),
            )
        time.sleep(wait_seconds)

    def add_bad_block(self, name):
        location = self.cluster.find_block(name, "new", 5)
        self.cluster.disks[name].add_bad_sectors(*location)
        return location

    def start_nodes(self, *names):
        self.cluster.start_nodes(*names)
        time.sleep(WRITE_BACK_SECONDS)

    def scrub_and_check_reads(self, *names):
        with self.client:
            self.cluster.wait_for_hosts()
        self.cluster.run_cli("volume scrub disk")
        time.sleep(WRITE_BACK_SECONDS)
        for name in names:
            with self.cluster.connect_at_controller(name) as client:
                counts = count_wrong_blocks(client, ["new"], INDEXES)
            check_promise(
                not counts, f"through {name}, acknowledged blocks read as {counts}"
            )


@register_case()
def short_read_error():
    """All reads of node1's disk fail for a second. A partial write then patches the block."""
    scenario = Scenario(disk=VOLATILE_DISK)
    cluster, client = scenario.cluster, scenario.client
    expected = build_blocks("new", range(2))
    client.write(0, expected)
    time.sleep(WRITE_BACK_SECONDS)
    cluster.disks["node1"].send_command("read_error 1000")
    labels = []
    for index in range(8):
        labels.append(client.read_label(0))
        time.sleep(0.5)
        if index == 1:
            cluster.disks["node1"].send_command("read_error 0")
    check_promise(
        set(labels) == {"new"}, f"during and after the error, reads returned {labels}"
    )
    with client:
        client.write(0, b"p" * 512)
    time.sleep(1)
    cluster.kill_nodes("node1")
    data = cluster.connect_client("node2").read(0, len(expected))
    check_promise(
        data == b"p" * 512 + expected[512:],
        f"the patched blocks have {data.count(0)} zero bytes",
    )


@register_case()
def unreadable_wal():
    """16 KiB of the WAL are unreadable at a start."""
    scenario = Scenario(disk=VOLATILE_DISK)
    scenario.write_blocks("new", 8, 0.5)
    scenario.cluster.kill_nodes("node1")
    disk = scenario.cluster.disks["node1"]
    path, offset = find_content(
        [scenario.cluster.nodes["node1"].mapped_directory / "wal"],
        encode_label("new", 2),
    )
    disk.add_bad_sectors(path, offset // BLOCK_SIZE * BLOCK_SIZE, 4 * BLOCK_SIZE)
    scenario.start_nodes("node1")
    # The start repeats the read for 10 s.
    scenario.cluster.wait_until_healthy()
    scenario.scrub_and_check_reads("node1", "node2")


@register_case()
def unreadable_tail():
    """4 KiB of a staged write in the tail are unreadable at a start. The takeover copies the entry."""
    scenario = Scenario(disk=VOLATILE_DISK)
    scenario.cluster.kill_nodes("node3")
    scenario.write_blocks("new", 64, 0)
    scenario.cluster.kill_nodes("node1", "node2")
    scenario.add_bad_block("node2")
    scenario.start_nodes("node2", "node3")
    scenario.cluster.wait_for_hosts(2)
    scenario.start_nodes("node1")
    scenario.scrub_and_check_reads("node3", "node2", "node1")


@register_case()
def unreadable_resync_source():
    scenario = Scenario(4, VOLATILE_DISK)
    scenario.write_blocks("new", 16)
    scenario.add_bad_block("node3")
    scenario.cluster.stop_nodes("node2")
    time.sleep(2)
    scenario.cluster.run_cli("volume move disk --from node2 --to node4")
    scenario.start_nodes("node2")
    scenario.scrub_and_check_reads("node4", "node1")


@register_case()
def unreadable_block_is_scrubbed():
    scenario = Scenario(disk=VOLATILE_DISK)
    scenario.write_blocks("new", 16)
    path, offset = scenario.add_bad_block("node1")
    scenario.scrub_and_check_reads()
    command = f"dd if={path} of=/dev/null iflag=direct bs=4096 skip={offset // BLOCK_SIZE} count=1"
    is_repaired = wait_until(
        lambda: run_command(*command.split(), check=False).returncode == 0, 5
    )
    check_promise(
        is_repaired,
        f"after a scrub, the unreadable block has is_repaired={is_repaired}",
    )


@register_case()
def truncated_block_file():
    scenario = Scenario()
    scenario.write_blocks("new", 16)
    os.truncate(*scenario.cluster.find_block("node1", "new", 5))
    scenario.scrub_and_check_reads("node1", "node2")


@register_case()
def lost_write():
    """The device loses one write-back of 4 KiB."""
    scenario = Scenario()
    scenario.write_blocks("old", 16)
    scenario.write_blocks("new", 16)
    overwrite_file(
        *scenario.cluster.find_block("node1", "new", 5), build_block("old", 5)
    )
    scenario.scrub_and_check_reads("node1", "node2")


@register_case()
def old_block_file():
    """The block file is replaced by a copy from after the last write-back."""
    scenario = Scenario()
    time.sleep(WRITE_BACK_SECONDS)
    [path], copy = (
        scenario.cluster.list_block_files("node1"),
        scenario.cluster.directory / "copy",
    )
    run_command("cp", path, copy)
    scenario.write_blocks("new", 64, 1)
    scenario.cluster.kill_nodes("node1")
    run_command("cp", copy, path)
    scenario.start_nodes("node1")
    scenario.scrub_and_check_reads("node1", "node2")
