"""A recovered volume is out of the old writer's reach, keeps its settings, and repairs later damage."""

import os
import time

from harness.blocks import BLOCK_SIZE, KIB, MIB, overwrite_file, read_file
from harness.deployment import Deployment
from harness.dev_cluster import DevCluster
from harness.nbd_client import READ, WRITE, NbdClient
from harness.verdicts import check_promise, register_case


@register_case()
def recover_from_stale_copy():
    """The surviving copy was down during a resize, a change of the limits and the guest's start."""
    cluster = Deployment(5)
    cluster.create_volume(nodes=["node2", "node3", "node4"], size="64MiB")
    cluster.wait_until_healthy()
    cluster.stop_nodes("node2")
    cluster.run_cli("volume resize disk --size 128MiB")
    cluster.run_cli("volume set disk --iops 500")
    client = cluster.connect_client("node1", "disk@guest")
    client.write_block(0)
    time.sleep(2)
    cluster.kill_nodes("node3", "node4")
    time.sleep(15)
    cluster.start_nodes("node2")
    cluster.retry_cli("volume recover disk --dry-run")
    cluster.recover_volume()
    volume = cluster.show_volume()
    client.close()
    actual = (
        cluster.try_write_block("node1", "disk@guest", 15),
        volume["size_bytes"],
        volume["limits"].get("iops"),
    )
    check_promise(
        actual == ("timeout", 128 * MIB, 500),
        f"the old writer's write, the size and the limit are {actual}",
    )


@register_case()
def bad_metadata_after_recover():
    """The source had lost its WAL. Once three replicas are healthy, one bit of its map flips."""
    cluster = DevCluster(5, {"wal_size": "16MiB"})
    cluster.create_volume()
    data = b"d" * 64 * KIB
    offsets = range(0, 400 * 2 * len(data), 2 * len(data))

    def count_bad_reads():
        """Each read also covers blocks that were never written."""
        with cluster.connect_at_controller() as client:
            replies = client.run_requests(
                [(READ, offset, 2 * len(data)) for offset in offsets], 16
            )
        return sum(reply.data != data + bytes(len(data)) for reply in replies)

    with cluster.connect_client() as client:
        client.complete_requests([(WRITE, offset, data) for offset in offsets], 1)
    time.sleep(6)
    cluster.kill_nodes("node1", "node2", "node3")
    os.truncate(cluster.nodes["node1"].mapped_directory / "wal", 0)
    cluster.start_nodes("node1")
    cluster.recover_volume("--from node1")
    assert count_bad_reads() == 0
    time.sleep(15)  # An idle node drops its caches after 10 s.
    cluster.corrupt_leaf("node1")
    cluster.try_cli(f"volume scrub {cluster.volume_name}")
    time.sleep(30)
    bad_count = count_bad_reads()
    check_promise(
        not bad_count,
        f"{bad_count} of {len(offsets)} reads fail beside two intact replicas",
    )


@register_case()
def recover_after_writer_behind_frontend():
    """Only the lost replicas and a `qvol attach` know the writer, which uses the plain name."""
    cluster = DevCluster(5)
    cluster.create_volume(nodes=["node2", "node3", "node4"])
    cluster.wait_until_healthy()
    cluster.stop_nodes("node2")
    path = cluster.start_frontend("attach")[0]
    client = NbdClient(path, "disk@guest")
    client.write_block(0)
    cluster.kill_nodes("node3", "node4")
    cluster.start_nodes("node2")
    cluster.recover_volume()
    client.close()
    try:
        outcome = NbdClient(path, "disk@guest", 20).try_write_block(0)
    except TimeoutError:
        outcome = "timeout"
    check_promise(outcome == "timeout", f"the old writer's write gave {outcome}")


@register_case("first_sector", "last_sector")
def recover_from_unnoticed_bad_table(location):
    """Only the recovery's copy reads the bad leaf. The last one reaches past the volume's end."""
    cluster = DevCluster(5, {"wal_size": "8MiB"})
    cluster.create_volume(size="32772KiB")
    cluster.fill_volume("node1", 32)
    with cluster.connect_client() as client:
        client.write_block(4000)
        client.write_block(32 * 256)
    time.sleep(5)
    cluster.stop_nodes("node1")
    cluster.corrupt_leaf("node1", 32 * 256 if location == "last_sector" else 0)
    cluster.kill_nodes("node2", "node3")
    cluster.start_nodes("node1")
    time.sleep(3)
    result = cluster.try_recover_volume(timeout=150)
    outcome = cluster.try_read_label("node1", timeout=15, index=4000)
    check_promise(
        result.returncode == 0 and outcome == "data",
        f"`recover` says {result.text!r}, and a read of an intact block gave {outcome}",
    )
    cluster.wait_until_healthy()


@register_case()
def recover_without_room_for_a_copy():
    """node4 is up and not full, but has less room than the volume's data takes."""
    cluster = DevCluster(4, {"wal_size": "16MiB", "node4.capacity": "100MiB"})
    cluster.create_volume()
    cluster.fill_volume("node1", 96)
    cluster.wait_until_healthy()
    time.sleep(4)
    cluster.kill_nodes("node2", "node3")
    cluster.retry_cli("volume recover disk --dry-run")
    result = cluster.try_recover_volume(timeout=60)
    check_promise(
        "Its writes block" in result.text,
        f"after at most 60 s, `recover` says {result.text[-300:]!r}",
    )


@register_case("file", "page")
def old_table_after_recovery(variant):
    """An intact copy is recovered to two voters. Its map then reverts."""
    cluster = DevCluster(4, {"wal_size": "8MiB"})
    cluster.create_volume()

    def store_block(index):
        cluster.write_block("node1", index=index)
        cluster.find_block("node1", index=index)
        time.sleep(2)

    store_block(0)
    path, offset = cluster.find_leaf("node1")
    old_content = read_file(path)
    store_block(1)
    cluster.kill_nodes("node2", "node3")
    cluster.recover_volume()
    cluster.find_block("node4", index=1)
    if variant == "page":
        store_block(5000)
    time.sleep(4)
    cluster.stop_nodes("node1")
    if variant == "file":
        path.write_bytes(old_content)
    else:
        old_page = old_content[offset : offset + BLOCK_SIZE]
        overwrite_file(*cluster.find_leaf("node1"), old_page)
    cluster.start_nodes("node1")
    labels = [cluster.try_read_label("node1", timeout=5, index=1) for _ in range(3)]
    check_promise("zeroes" not in labels, f"three reads of block 1 gave {labels}")
