"""Discarded data is freed although some punches have failed for over 10 s."""

import time

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import TRIM, WRITE
from harness.processes import read_log, start_process
from harness.verdicts import (
    check_promise,
    log_message,
    register_case,
    require_condition,
    wait_until,
)


def inject_punch_errors(cluster, name, pattern):
    """Fails `fallocate` on the files that match `pattern` with EIO, until the returned process ends."""
    node = cluster.nodes[name]
    paths = [f"--trace-path={path}" for path in node.data_directory.glob(pattern)]
    assert paths, f"no file matches pattern={pattern}"
    process = start_process(
        "strace",
        "-f",
        "-p",
        node.pid,
        *paths,
        "--trace=fallocate",
        "--inject=fallocate:error=EIO",
        log_name=f"strace-{name}",
    )
    require_condition(lambda: "attached" in read_log(f"strace-{name}"), 10, "strace")
    return process


def get_allocated_mib(cluster, name, pattern="*.blocks-?"):
    paths = cluster.nodes[name].data_directory.glob(pattern)
    return sum(path.stat().st_blocks for path in paths) * 512 // MIB


@register_case("long", "short")
def write_after_outage_on_full_disks(variant):
    """A guest discards all data of two full disks, whose punches fail for 17 s, or 7 s in the control `short`."""
    names = ["node1", "node2"]
    cluster = DevCluster(3, disk={"size": 300 * MIB}, disk_nodes=names)
    cluster.create_volume()
    client, data = cluster.connect_client(), b"x" * MIB
    results = (client.try_request(WRITE, index * MIB, data) for index in range(300))
    assert "ENOSPC" in results, "the disks are not full"
    tracers = [inject_punch_errors(cluster, name, "*.blocks-?") for name in names]
    client.complete_requests([(TRIM, 0, 320 * MIB)])
    time.sleep(17 if variant == "long" else 7)
    for tracer in tracers:
        tracer.terminate()
        tracer.wait()
    assert "INJECTED" in read_log("strace-node1"), "no punch has failed"
    is_written = wait_until(lambda: client.try_write_block(0) == "done", 25)
    allocated_mib = [get_allocated_mib(cluster, name) for name in names]
    cluster.try_cli("status")
    check_promise(
        is_written, f"25 s after the last EIO: {is_written=}, {allocated_mib=}"
    )


@register_case("failing", "working")
def discard_beside_failing_file(variant):
    """Only the punches of `blocks-a` fail, except in the control `working`. The discarded data is in `blocks-b`."""
    cluster = DevCluster(3)
    cluster.create_volume()
    for _ in range(2):
        cluster.fill_volume("node1", 64)
        time.sleep(5)
    client = cluster.connect_client()
    client.write_block(100000)
    time.sleep(4)
    initial_mib = get_allocated_mib(cluster, "node1", "*.blocks-b")
    assert initial_mib > 48, f"{initial_mib=}"
    if variant == "failing":
        inject_punch_errors(cluster, "node1", "*.blocks-a")
    client.complete_requests([(TRIM, 100000 * 4096, 4096), (TRIM, 0, 64 * MIB)])

    def write_and_check_space():
        client.write_block(200000)
        return get_allocated_mib(cluster, "node1", "*.blocks-b") == 0

    # Each interval is long enough for a checkpoint.
    wait_until(write_and_check_space, 28, interval=4)
    allocated_mib = get_allocated_mib(cluster, "node1", "*.blocks-b")
    log_message(cluster.list_problem_kinds())
    check_promise(
        allocated_mib == 0, f"blocks-b has {allocated_mib=} of {initial_mib=}"
    )
