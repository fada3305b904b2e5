"""A file system on a loop device, whose image is on another. Freezing that one hangs the device."""

import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

ENVIRONMENT = os.environ | {"PATH": f"{os.environ['PATH']}:/usr/sbin:/sbin"}
MAX_HANG_SECONDS = 180


def can_mount_loop_disk() -> bool:
    has_mkfs = shutil.which("mkfs.ext4", path=ENVIRONMENT["PATH"]) is not None
    return has_mkfs and Path("/dev/loop-control").exists()


class LoopDisk:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.mount_point = directory / "inner"

    def run_script(self, script: str) -> None:
        subprocess.run(
            ["sh", "-ec", script], cwd=self.directory, env=ENVIRONMENT, check=True
        )

    @contextmanager
    def hang(self) -> Iterator[None]:
        """The hang ends with the audit's process too, since nothing that waits for the disk can exit."""
        self.run_script("fsfreeze --freeze outer")
        script = f"timeout {MAX_HANG_SECONDS} cat; fsfreeze --unfreeze outer"
        with subprocess.Popen(
            ["sh", "-c", script],
            cwd=self.directory,
            env=ENVIRONMENT,
            stdin=subprocess.PIPE,
            start_new_session=True,
        ):
            yield


@contextmanager
def mount_loop_disk(directory: Path) -> Iterator[LoopDisk]:
    directory.mkdir()
    disk = LoopDisk(directory)
    for image, mount_point, size in [
        ("image", "outer", "2G"),
        ("outer/image", "inner", "1800M"),
    ]:
        disk.run_script(
            f"truncate -s {size} {image}; mkfs.ext4 -q -b 4096 {image}; "
            f"mkdir {mount_point}; mount -o loop {image} {mount_point}"
        )
    # With few tags, submissions soon sleep in the kernel.
    disk.run_script(
        "echo 4 > /sys/block/$(basename $(findmnt -no SOURCE inner))/queue/nr_requests"
    )
    yield disk
    disk.run_script("umount --lazy inner outer")
    shutil.rmtree(directory)
