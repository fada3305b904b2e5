"""A marker that is torn causes no doubt, and one that is damaged hides no restore."""

import time

from harness.dev_cluster import DevCluster
from harness.disks import (
    RUNTIME_DIRECTORY,
    remove_runtime_markers,
    revert_snapshot,
    take_snapshot,
)
from harness.processes import read_log
from harness.verdicts import check_promise, register_case, wait_until

RECORD_BYTES = 64


def start_cluster():
    """Returns the cluster, and the paths of node1's state marker and runtime marker."""
    cluster = DevCluster(3, {"wal_size": "8MiB"})
    cluster.create_volume(size="16MiB")
    cluster.write_block("node1", "old")
    cluster.wait_until_healthy()
    cluster.stop_nodes("node3", "node1")
    [state_path] = cluster.nodes["node1"].state_directory.glob("*.marker")
    [runtime_path] = RUNTIME_DIRECTORY.glob(f"*/{state_path.name}")
    return cluster, state_path, runtime_path


def write_and_crash(cluster):
    cluster.start_nodes("node1")
    cluster.write_block("node1", "new")
    cluster.kill_nodes("node1", "node2")


@register_case("old_header", "old_stamps", "empty_runtime_marker")
def crash_tears_marker(variant):
    """The volume needs node1, whose marker has records of two starts, or no runtime copy."""
    cluster, state_path, runtime_path = start_cluster()
    old = state_path.read_bytes()
    write_and_crash(cluster)
    new = state_path.read_bytes()
    if variant == "empty_runtime_marker":
        runtime_path.write_bytes(b"")
    else:
        header, stamps = (old, new) if variant == "old_header" else (new, old)
        torn = header[:RECORD_BYTES] + stamps[RECORD_BYTES:]
        assert torn not in (old, new)
        state_path.write_bytes(torn)
        remove_runtime_markers(state_path.parent)
    cluster.start_nodes("node1", "node3")
    label = cluster.try_read_label("node1", timeout=30)
    check_promise(label == "new", f"without node2, the block reads as {label!r}")


@register_case("state", "runtime")
def restore_with_damaged_marker(kind):
    """The only marker that has the write's stamp has lost its header and its last 3,000 bytes."""
    cluster, state_path, runtime_path = start_cluster()
    node = cluster.nodes["node1"]
    directories = [node.state_directory] if kind == "runtime" else []
    snapshot = take_snapshot(node.data_directory, *directories)
    write_and_crash(cluster)
    revert_snapshot(snapshot, reboots=False)
    if kind == "state":
        runtime_path.unlink()
    path = state_path if kind == "state" else runtime_path
    path.write_bytes(bytes(RECORD_BYTES) + path.read_bytes()[RECORD_BYTES:-3000])
    cluster.start_nodes("node1")
    proof = "lacks writes that its marker saw"
    is_lost = wait_until(lambda: proof in read_log("node1"), 10)
    check_promise(is_lost, "the restored replica is not lost")
    cluster.start_nodes("node3")
    time.sleep(1)
    label = cluster.try_read_label("node3", timeout=5)
    check_promise(label == "timeout", f"without node2, the block reads as {label!r}")
    cluster.start_nodes("node2")
    label = cluster.connect_client("node3", timeout=40).read_label(0)
    check_promise(label == "new", f"with all hosts up, the block reads as {label!r}")
