"""The idle probe takes no working host out of use."""

import time

from harness.dev_cluster import DevCluster
from harness.disks import VOLATILE_DISK, LoopDisk
from harness.processes import read_log, run_command
from harness.verdicts import (
    check_promise,
    log_message,
    register_case,
    require_condition,
    wait_until,
)


@register_case()
def unreadable_marker():
    """One sector of the state disk is unreadable until it is written."""
    disk = LoopDisk(**VOLATILE_DISK)
    cluster = DevCluster(3, {"node3.state_directory": str(disk.mount_point)})
    cluster.create_volume()
    cluster.write_block("node1")
    time.sleep(20)
    paths = [it for it in disk.mount_point.rglob("*") if it.is_file()]
    log_message([(it.name, it.stat().st_size) for it in paths])
    disk.add_bad_sectors(next(it for it in paths if "marker" in it.name), 0, 512)
    time.sleep(13)
    cluster.try_cli("status")
    result = cluster.try_cli("volume create second --size 1GiB")
    log_message("write:", cluster.try_write_block("node3"))
    time.sleep(3)
    cluster.try_cli("status")
    check_promise(result.returncode == 0, f"volume create says {result.text!r}")


@register_case("cached", "evicted")
def crash_after_unreadable_marker(variant):
    """The idle node rewrites the sector, so it starts with a cold page cache."""
    disk = LoopDisk(**VOLATILE_DISK)
    cluster = DevCluster(3, {"node3.state_directory": str(disk.mount_point)})
    path = next(disk.mount_point.rglob("*.marker"))
    require_condition(
        lambda: time.time() - path.stat().st_mtime > 5, 60, "an idle marker"
    )
    eviction = ["dd", f"if={path}", "iflag=nocache", "count=0"]
    if variant == "evicted":
        run_command(*eviction)
    disk.add_bad_sectors(path, 0, 512)
    direct_read = ["dd", f"if={path}", "of=/dev/null", "bs=4096", "iflag=direct"]
    wait_until(lambda: run_command(*direct_read, check=False).returncode == 0, 25)
    cluster.kill_nodes("node3")
    run_command(*eviction)
    cluster.start_nodes("node3", wait=False)
    is_created = wait_until(
        lambda: cluster.try_cli("volume create disk --size 1GiB").returncode == 0, 20
    )
    check_promise(is_created, f"node3 logs {read_log('node3')[-200:]}")


@register_case()
def marker_becomes_unreadable_before_probe():
    """The node has crashed before a probe could find the bad sector."""
    disk = LoopDisk(**VOLATILE_DISK)
    cluster = DevCluster(3, {"node3.state_directory": str(disk.mount_point)})
    cluster.kill_nodes("node3")
    path = next(disk.mount_point.rglob("*.marker"))
    run_command("sync", path)
    disk.add_bad_sectors(path, 0, 512)
    run_command("dd", f"if={path}", "iflag=nocache", "count=0")
    cluster.start_nodes("node3", wait=False)
    is_created = wait_until(
        lambda: (
            cluster.try_cli("volume create disk --size 1GiB", timeout=10).returncode
            == 0
        ),
        10,
    )
    check_promise(is_created, f"node3 logs {read_log('node3')[-200:]}")
