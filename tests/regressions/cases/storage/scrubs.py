"""Background and requested scrubs reach every volume."""

import resource
import time

from harness.blocks import (
    BLOCK_SIZE,
    build_block,
    build_blocks,
    find_content,
    overwrite_file,
)
from harness.deployment import Deployment
from harness.dev_cluster import DevCluster
from harness.processes import get_program
from harness.verdicts import check_promise, register_case, wait_until


@register_case(timeout=420)
def background_scrub_beside_unrepairable_block():
    """Another volume's block is corrupt on both running hosts. The first pass is due 300 s after a start."""
    cluster = DevCluster(4)
    for name, third_host in (("victim", "node3"), ("other", "node4")):
        cluster.create_volume(name, ["node1", "node2", third_host], "16MiB")
        cluster.write_block("node1", name, name)
    cluster.corrupt_block("node1", "victim")
    cluster.kill_nodes("node4")
    for name in ("node1", "node2"):
        cluster.corrupt_block(name, "other")
    cluster.try_cli("volume scrub other")
    is_repaired = bool(
        wait_until(
            lambda: find_content(
                cluster.list_block_files("node1"), build_block("victim", 0)
            ),
            350,
            2,
        )
    )
    check_promise(
        is_repaired,
        f"within 350 s, the block with two intact copies has {is_repaired=}",
    )


@register_case()
def requested_scrub_without_descriptors():
    """node1 has no free descriptor for 1 s."""
    cluster = DevCluster()
    cluster.create_volume(size="16MiB")
    client = cluster.connect_at_controller("node2")
    client.write(0, build_blocks("data", range(256)))
    time.sleep(6)
    cluster.stop_nodes("node1")
    cluster.corrupt_block("node1", index=200)
    cluster.start_nodes("node1")
    time.sleep(5)
    pid = cluster.nodes["node1"].pid
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    report = cluster.call_api("PUT", "/v1/volumes/disk/scrub", via="node2")[1]
    time.sleep(1)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    assert "node1" in report["succeeded"], report
    is_repaired = wait_until(
        lambda: any(
            value
            for key, value in cluster.get_metrics("node1").items()
            if "repaired" in key
        ),
        30,
    )
    check_promise(is_repaired, f"within 30 s of an accepted scrub, {is_repaired=}")


@register_case("read", "scrub")
def zeroed_legacy_block(variant):
    """0.1.0 has written a block with the CRC32C of zeroes, and a block of zeroes. node1's device zeroes the first."""
    cluster = Deployment(program="QVOL_OLD")
    cluster.create_volume(size="64MiB")
    with cluster.connect_at_controller() as client:
        client.write(0, build_block("data", 0) + bytes(BLOCK_SIZE))
    path, offset = cluster.find_block("node1")
    time.sleep(2)
    cluster.stop_nodes(*cluster.nodes)
    overwrite_file(path, offset, bytes(BLOCK_SIZE))
    cluster.program = get_program()
    cluster.start_nodes(*cluster.nodes)
    client = cluster.connect_at_controller()
    if variant == "scrub":
        cluster.wait_until_healthy()
        cluster.retry_cli("volume scrub disk")
    else:
        labels = [client.read_label(index % 2) for index in range(20)]
        check_promise(labels == ["data", "zeroes"] * 10, f"the reads gave {labels}")
    is_repaired = wait_until(
        lambda: find_content(
            [cluster.nodes["node1"].mapped_directory / "data-0"], build_block("data", 0)
        ),
        20,
    )
    check_promise(is_repaired, "node1's block is not repaired within 20 s")
