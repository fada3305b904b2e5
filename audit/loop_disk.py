"""Loop devices: raw ones, and a file system that can hang."""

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


def run_losetup(*arguments: str | Path) -> str:
    command = ["losetup", *arguments]
    return subprocess.check_output(command, env=ENVIRONMENT, text=True).strip()


@contextmanager
def attach_loop_device(image: Path, size_bytes: int) -> Iterator[Path]:
    """Creates `image`. The kernel detaches the device at its last close, even if the audit is killed."""
    image.touch()
    os.truncate(image, size_bytes)
    device = Path(run_losetup("--find", "--show", image))
    with device.open("rb"):
        run_losetup("--detach", device)
        yield device


def resize_loop_device(device: Path) -> None:
    """Gives `device` the size of its image."""
    run_losetup("--set-capacity", device)


class LoopDisk:
    """Its image is on another loop device. Freezing that one's file system hangs this device."""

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
