"""A failed file system costs no replica on a healthy partition of the same device."""

import fcntl
import os
import stat
import struct
import time
from pathlib import Path

from harness.blocks import KIB, MIB
from harness.dev_cluster import DevCluster
from harness.disks import attach_loop_device
from harness.nbd_client import WRITE
from harness.processes import create_directory, run_command
from harness.verdicts import check_promise, register_case

PARTITION_SECTOR_COUNT = 400_000
FS_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def mount_partitions(count):
    """Returns the mount points of `count` partitions of a new device."""
    image = create_directory() / "image"
    image.touch()
    os.truncate(image, 400 * MIB)
    device, mount_points = attach_loop_device(image, "--partscan"), []
    for number in range(1, count + 1):
        first_sector = 2048 + (number - 1) * PARTITION_SECTOR_COUNT
        run_command("addpart", device, number, first_sector, PARTITION_SECTOR_COUNT)
        numbers = Path(f"/sys/class/block/{Path(device).name}p{number}/dev").read_text()
        path = create_directory() / "device"
        os.mknod(path, stat.S_IFBLK, os.makedev(*map(int, numbers.split(":"))))
        run_command("mkfs.ext4", "-q", "-b", "4096", "-O", "^fast_commit", path)
        mount_points.append(create_directory())
        run_command("mount", "-o", "errors=remount-ro", path, mount_points[-1])
    return mount_points


@register_case()
def shutdown_of_other_file_system():
    def shut_down(mount_point):
        descriptor = os.open(mount_point, os.O_RDONLY)
        fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))

    check_healthy_partition(shut_down)


@register_case()
def journal_abort_of_other_file_system():
    check_healthy_partition(lambda it: run_command("mount", "-o", "remount,abort", it))


def check_healthy_partition(fail_file_system):
    """Only disk 1 of node1 fails."""
    healthy_directory, failed_directory = mount_partitions(2)
    settings = {"node1.data_directory": str(healthy_directory), "wal_size": "8MiB"}
    cluster = DevCluster(3, settings)
    cluster.create_volume()
    cluster.run_cli(f"disk add node1 {failed_directory}")
    cluster.create_volume("other")
    assert [it["replica_count"] for it in cluster.read_json("disk list")[:2]] == [1, 1]
    client, neighbor = (
        cluster.connect_at_controller(),
        cluster.connect_client("node1", "other"),
    )
    fail_file_system(failed_directory)
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        client.write(0, b"x" * (64 * KIB))
        neighbor.write_block(0)
    states = [it["state"] for it in cluster.read_json("disk list")[:2]]
    cluster.kill_nodes("node3")
    client.socket.settimeout(20)
    result = client.try_request(WRITE, 0, b"x" * KIB)
    check_promise(
        states[0] == "up" and result == "done",
        f"node1's disks have {states=}; without node3, a write has {result=}",
    )
