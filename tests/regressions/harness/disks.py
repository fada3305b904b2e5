"""File systems on loop devices, and their faults."""

import contextlib
import os
import re
import shutil
import signal
from pathlib import Path

from .blocks import BLOCK_SIZE, MIB
from .processes import cleanup_stack, create_directory, run_command, start_process
from .verdicts import require_condition

# Never enable fast_commit: replaying it over large sparse files can lock up the kernel.
MKFS_COMMANDS = {
    "ext4": "mkfs.ext4 -q -F -b 4096 -m 0 -O ^fast_commit -E lazy_itable_init=0,lazy_journal_init=0",
    "xfs": "mkfs.xfs -q -f",
}
# The default of `runtime_directory`.
RUNTIME_DIRECTORY = Path(f"/dev/shm/qvol-{os.geteuid()}")
VOLATILE_DISK = {"size": 400 * MIB, "is_volatile": True}
XFS_DISK = {"size": 400 * MIB, "file_system": "xfs"}


def attach_loop_device(image, *options):
    """The device lasts until this process exits."""
    device = run_command("losetup", "--find", "--show", *options, image).stdout.strip()
    # The kernel defers the detachment of an open device until its last close.
    os.open(device, os.O_RDONLY)
    run_command("losetup", "--detach", device)
    return device


class LoopDisk:
    """The device is backed by a sparse file or, if it `is_volatile`, by volatile_disk.c."""

    def __init__(self, size, file_system="ext4", is_volatile=False):
        for path in ["/dev/loop-control"] + ["/dev/fuse"] * is_volatile:
            assert os.path.exists(path), f"{path} does not exist"
        directory = create_directory()
        self.mount_point, self.backing_directory = (
            directory / "mount",
            directory / "backing",
        )
        self.mount_point.mkdir()
        self.backing_directory.mkdir()
        image = self.backing_directory / "disk"
        if is_volatile:
            program, source = (
                directory / "volatile_disk",
                Path(__file__).with_name("volatile_disk.c"),
            )
            run_command(
                "gcc",
                "-O2",
                "-Wall",
                "-Werror",
                "-D_FILE_OFFSET_BITS=64",
                "-o",
                program,
                source,
                "-lfuse3",
                "-lpthread",
            )
            start_process(
                program, self.backing_directory, size, log_name="volatile_disk"
            )
            require_condition(image.exists, 10, image, 0.02)
        else:
            image.touch()
            os.truncate(image, size)
        self.device = attach_loop_device(image)
        if file_system:
            run_command(*MKFS_COMMANDS[file_system].split(), self.device)
            run_command("mount", self.device, self.mount_point)

    def unmount(self):
        """The kernel closes an exited node's files with a delay."""
        require_condition(
            lambda: (
                run_command("umount", self.mount_point, check=False).returncode == 0
            ),
            30,
            "the unmount",
        )

    def remount(self, options):
        self.unmount()
        run_command("mount", "-o", options, self.device, self.mount_point)

    def send_command(self, command):
        with open(self.backing_directory / "control", "r+b", buffering=0) as file:
            file.write(command.encode())

    def is_power_cut(self):
        with open(self.backing_directory / "control", "rb", buffering=0) as file:
            return file.read(1) == b"1"

    def restore_power(self):
        self.unmount()
        run_command("blockdev", "--flushbufs", self.device, check=False)
        self.send_command("restore")
        run_command("mount", self.device, self.mount_point)

    def find_device_sector(self, path, offset):
        output, sector = (
            run_command("filefrag", "-v", "-b512", path).stdout,
            offset // 512,
        )
        extents = (
            map(int, it)
            for it in re.findall(r"(?m)^ *\d+: +(\d+)\.\. *(\d+): +(\d+)", output)
        )
        return next(
            physical + sector - first
            for first, last, physical in extents
            if first <= sector <= last
        )

    def add_bad_sectors(self, path, offset, length=BLOCK_SIZE):
        first_sector = self.find_device_sector(path, offset)
        self.send_command(f"bad_start {first_sector}")
        self.send_command(f"bad_end {first_sector + length // 512}")

    def freeze_file_system(self):
        assert self.mount_point.is_mount()
        self.thaw_stack = cleanup_stack.enter_context(contextlib.ExitStack())
        self.thaw_stack.callback(
            run_command, "fsfreeze", "--unfreeze", self.mount_point
        )
        run_command("fsfreeze", "--freeze", self.mount_point)

    def thaw_file_system(self):
        self.thaw_stack.close()

    def fill_to_share(self, used_share):
        usage = shutil.disk_usage(self.mount_point)
        length = int(usage.free - usage.total * (1 - used_share))
        run_command("fallocate", "-l", length, self.mount_point / "filler")

    def fill_free_space(self):
        with open(self.mount_point / "filler", "wb") as file:
            step = 64 * MIB
            while step >= BLOCK_SIZE:
                try:
                    os.posix_fallocate(
                        file.fileno(), os.fstat(file.fileno()).st_size, step
                    )
                except OSError:
                    step //= 2

    def throttle_process(self, pid, operations_per_second):
        number, is_version_1 = (
            os.stat(self.device).st_rdev,
            os.path.isdir("/sys/fs/cgroup/blkio"),
        )
        key = f"{os.major(number)}:{os.minor(number)}"
        group = Path(
            "/sys/fs/cgroup", "blkio" * is_version_1, f"qvol-{os.urandom(6).hex()}"
        )

        def set_rate(rate):
            if is_version_1:
                for direction in ("read", "write"):
                    (group / f"blkio.throttle.{direction}_iops_device").write_text(
                        f"{key} {rate}"
                    )
            else:
                (group / "io.max").write_text(
                    f"{key} riops={rate or 'max'} wiops={rate or 'max'}"
                )

        def remove_group():
            set_rate(0)
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
            require_condition(
                lambda: run_command("rmdir", group, check=False).returncode == 0,
                20,
                f"the removal of {group}",
            )

        group.mkdir()
        cleanup_stack.callback(remove_group)
        (group / "cgroup.procs").write_text(str(pid))
        set_rate(operations_per_second)


def take_snapshot(*directories):
    copies = {directory: create_directory() for directory in directories}
    for directory, copy in copies.items():
        run_command("cp", "-a", f"{directory}/.", copy)
    return copies


def remove_runtime_markers(state_directory):
    """Does what a reboot does to the runtime directory of the node with `state_directory`."""
    for marker_path in state_directory.rglob("*.marker"):
        for path in RUNTIME_DIRECTORY.glob(f"*/{marker_path.name}"):
            path.unlink()


def revert_snapshot(copies, reboots=True):
    """Keeps the inodes, as the revert of a machine's snapshot does.

    If `copies` has a state directory, its machine also reboots, unless `reboots` is false.
    """
    for directory, copy in copies.items():
        if reboots:
            remove_runtime_markers(directory)
        for path in list(directory.rglob("*")):
            if path.is_file() and not (copy / path.relative_to(directory)).exists():
                path.unlink()
        run_command("cp", "-r", "--reflink=never", f"{copy}/.", directory)
