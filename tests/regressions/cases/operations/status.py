"""Status tells the truth, blames the right host, and gives no advice that destroys data."""

import shutil
import time

from harness.blocks import MIB
from harness.deployment import Deployment
from harness.dev_cluster import DevCluster
from harness.disks import VOLATILE_DISK, XFS_DISK, LoopDisk
from harness.nbd_client import READ, WRITE
from harness.processes import run_command
from harness.routed_cluster import RoutedCluster
from harness.verdicts import check_promise, register_case, require_condition, wait_until


@register_case()
def volume_on_full_disks():
    cluster = DevCluster(3, {"wal_size": "16MiB", "capacity": "128MiB"})
    cluster.create_volume()
    client = cluster.connect_client()
    client.run_requests([(WRITE, index * MIB, b"w" * MIB) for index in range(160)], 1)
    time.sleep(10)
    severities = {
        problem["severity"] for problem in cluster.query_json("status")["problems"]
    }
    assert client.try_request(WRITE, 200 * MIB, b"w" * MIB) == "ENOSPC"
    check_promise(
        "critical" in severities,
        f"while writes fail, status has the severities {severities}",
    )


@register_case()
def copied_data_directory():
    """node2's directory is copied over node5's."""
    cluster = DevCluster(5)
    cluster.create_volume(size="16MiB")
    cluster.fill_volume("node1", 2)
    cluster.stop_nodes("node2", "node5")
    shutil.rmtree(cluster.nodes["node5"].data_directory)
    run_command(
        "cp",
        "-a",
        cluster.nodes["node2"].data_directory,
        cluster.nodes["node5"].data_directory,
    )
    cluster.start_nodes("node2")
    cluster.start_nodes("node5", wait=False)
    time.sleep(30)
    text = cluster.run_cli("status").text
    check_promise("node2 lost its replica" not in text, f"status says {text!r}")


@register_case()
def swapped_disks():
    """Swapping the disks back loses nothing."""
    cluster = Deployment()
    cluster.create_volume()

    def swap_disks():
        first, second = (
            cluster.nodes[name].data_directory for name in ("node1", "node2")
        )
        cluster.stop_nodes("node1", "node2")
        first.rename(cluster.directory / "swapped")
        second.rename(first)
        (cluster.directory / "swapped").rename(second)
        cluster.start_nodes("node1", "node2", wait=False)

    swap_disks()
    time.sleep(8)
    text = cluster.run_cli("status").text + cluster.try_cli("volume show disk").text
    swap_disks()
    cluster.wait_until_healthy()
    check_promise(
        "volume recover" not in text or "is from host" in text, f"status says {text!r}"
    )


@register_case()
def failed_idle_disk():
    cluster = DevCluster(disk=XFS_DISK, disk_nodes=["node3"])
    cluster.create_volume()
    cluster.write_block("node1")
    time.sleep(20)
    run_command("xfs_io", "-x", "-c", "shutdown", cluster.disks["node3"].mount_point)
    kinds = wait_until(cluster.list_problem_kinds, 40, 2)
    check_promise(kinds, f"within 40 s of the failure, status has the problems {kinds}")


@register_case()
def idle_disk_with_failed_writes():
    cluster = DevCluster(disk={**XFS_DISK, "file_system": "ext4"}, disk_nodes=["node3"])
    cluster.create_volume()
    cluster.write_block("node1")
    time.sleep(20)
    paths = cluster.list_files("node3")
    run_command("chattr", "+i", *paths)
    kinds = wait_until(cluster.list_problem_kinds, 25, 2)
    run_command("chattr", "-i", *paths)
    check_promise("disk_unavailable" in kinds, f"after 25 s, status has {kinds}")


@register_case()
def failed_idle_state_disk():
    """The device of node3's `state_directory` returns EIO for 70 s."""
    disk = LoopDisk(**VOLATILE_DISK)
    cluster = DevCluster(3, {"node3.state_directory": str(disk.mount_point)})
    cluster.create_volume()
    cluster.write_block("node1")
    time.sleep(12)
    disk.send_command("cut")
    kinds = wait_until(cluster.list_problem_kinds, 70, 2)
    check_promise(kinds, f"within 70 s of the failure, status has the problems {kinds}")


@register_case()
def partial_partition():
    """node1 has no direct path to the volume's hosts. node2 reaches all hosts."""
    cluster, members = RoutedCluster(5), ["node3", "node4", "node5"]
    cluster.create_volume(nodes=members)
    cluster.wait_until_healthy()
    cluster.impair_paths("node1", members)
    time.sleep(5)
    status = cluster.query_json("status", via="node1")
    kinds = [problem["kind"] for problem in status["problems"]]
    check_promise(
        kinds == ["path_failing"], f"{status['node']} reports the problems {kinds}"
    )


@register_case()
def corrupt_data_after_takeover():
    cluster = DevCluster()
    cluster.create_volume(size="16MiB")
    cluster.write_block("node1")
    for name in cluster.nodes:
        cluster.corrupt_block(name)
    cluster.restart_nodes(*cluster.nodes)

    def is_reported():
        return "data_corrupt" in cluster.list_problem_kinds()

    with cluster.connect_at_controller("node1") as client:
        assert client.try_request(READ, 0, 4096) == "EIO" and is_reported()
    client = cluster.connect_at_controller("node2")
    check_promise(wait_until(is_reported, 10), "the new controller's data_corrupt")
    client.write_block(0)
    assert wait_until(lambda: not is_reported(), 10)


@register_case()
def advice_for_unwritable_marker():
    """node3 is down, and node2 restarts with a read-only state directory."""
    cluster = DevCluster()
    directory = cluster.nodes["node2"].state_directory
    cluster.create_volume()
    cluster.write_block("node1")
    cluster.stop_nodes("node2", "node3")
    run_command("mount", "--bind", "-o", "ro", directory, directory)
    cluster.start_nodes("node2", wait=False)

    def find_problem():
        status = cluster.query_json("status", via="node1")
        problems = {it["kind"]: it for it in status.get("problems", [])}
        return "marker_unwritable" in problems and problems.get("volume_unavailable")

    problem = require_condition(find_problem, 60, "an unavailable volume", 1)
    check_promise(
        "node2 runs" in problem["cause"]
        and "disks of node2, or start node3;" in problem["action"],
        f"status says {problem['cause']!r}, and advises {problem['action']!r}",
    )
