"""What could not be read for a moment is never overwritten or deleted."""

import time

from harness.blocks import (
    BLOCK_SIZE,
    build_block,
    build_blocks,
    count_wrong_blocks,
    flip_bit,
    read_file,
)
from harness.dev_cluster import DevCluster
from harness.disks import VOLATILE_DISK
from harness.nbd_client import READ
from harness.processes import build_injection_prefix, read_log
from harness.verdicts import Skipped, check_promise, register_case


@register_case(timeout=300)
def intermittent_errors_at_start():
    """node3 is down. node1 restarts while 8 of 10 reads of its intact disk fail, for 5 s."""
    indexes = range(1024)

    def verify_and_write(client):
        wrong_counts = count_wrong_blocks(client, ["data"], indexes)
        return wrong_counts or client.try_write_block(0)

    for _ in range(5):
        cluster = DevCluster(disk=VOLATILE_DISK, disk_nodes=["node1"])
        cluster.create_volume(size="16MiB")
        with cluster.connect_client("node2") as client:
            client.write(0, build_blocks("data", indexes))
        time.sleep(5)
        with cluster.connect_client("node2") as client:
            client.write(0, build_blocks("data", indexes[:16]))
        cluster.stop_nodes("node1", "node3")
        log_length, old_files = (
            len(read_log("node1")),
            cluster.list_files("node1"),
        )
        cluster.disks["node1"].send_command("read_error 800")
        cluster.start_nodes("node1", wait=False)
        time.sleep(5)
        cluster.disks["node1"].send_command("read_error 0")
        result = cluster.try_client("node2", "disk", 20, verify_and_write)
        errors = [
            line
            for line in read_log("node1")[log_length:].splitlines()
            if "ERROR" in line and "sectors are" not in line
        ]
        deleted_files = [path.name for path in old_files if not path.exists()]
        check_promise(
            result == "done" and not errors and not deleted_files,
            f"the reads and a write gave {result!r}; {deleted_files=}, {errors=}",
        )
        cluster.kill_nodes(*cluster.nodes)


@register_case("read", "write")
def table_error_on_last_copy(variant):
    """Only node1 returns from a crash, in doubt. The first requests for its intact data file fail."""
    cluster, indexes = (
        DevCluster(3, {"wal_size": "8MiB", "io_backend": "threads"}),
        range(256),
    )
    directory = cluster.nodes["node1"].mapped_directory
    cluster.create_volume(size="16MiB")
    client = cluster.connect_client()
    client.write(0, b"o" * BLOCK_SIZE + build_blocks("data", indexes[1:]))
    time.sleep(6)
    for index in range(5):
        client.write_block(index)
        time.sleep(0.1)
    cluster.kill_nodes(*cluster.nodes)
    wal = read_file(directory / "wal")
    flip_bit(
        directory / "wal",
        max(
            it
            for it in range(0, len(wal), BLOCK_SIZE)
            if wal[it + 4 : it + 8] == b"qvol"
        ),
    )
    injection = ("pwritev2", "1") if variant == "write" else ("pread64", "1..2")
    cluster.start_nodes(
        "node1", prefix=build_injection_prefix(directory / "data-0", *injection)
    )
    time.sleep(13)
    cluster.restart_nodes("node1")
    if "INJECTED" not in read_log("strace"):
        raise Skipped("the write-back had finished before the crash")
    cluster.recover_volume("--from node1")
    replies = cluster.connect_client().run_requests(
        (READ, index * BLOCK_SIZE, BLOCK_SIZE) for index in indexes
    )
    lost_count = sum(
        reply.data != build_block("data", index) for index, reply in enumerate(replies)
    )
    check_promise(
        not lost_count,
        f"{lost_count} of {len(indexes)} blocks that were intact on the disk are lost",
    )
