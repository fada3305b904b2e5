"""The file system under test, and the files that stand in for the OSDs' disks."""

import argparse
import json
import os
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from processes import MIB, run_command

#: Initializing lazily would go on in the background of the first runs.
MKFS_EXT4 = "mkfs.ext4 -q -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 -N 65536"
MKFS_COMMANDS = {
    "xfs": "mkfs.xfs -q -K",
    "ext4": MKFS_EXT4,
    # Shows what the loop device costs by itself.
    "ext4-no-journal": f"{MKFS_EXT4} -O ^has_journal",
}
#: Covers BlueStore's labels, and Vitastor's journal and metadata.
DEVICE_HEADER_MIB = 256


def add_data_directory_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--data-directory",
        type=Path,
        default=Path("/var/tmp"),
        help="on the disk to measure (default: /var/tmp)",
    )


def prepare_device_file(path: Path, size_mib: int) -> None:
    """Write the whole file, so that its user pays for no allocation, as on a raw disk.

    If the file exists at that size, only erase its header.
    """
    size_mib -= size_mib % 4
    options = ["bs=4M", "oflag=direct", "conv=fsync"]
    if path.exists() and path.stat().st_size == size_mib * MIB:
        size_mib = DEVICE_HEADER_MIB
        options.append("conv=notrunc")
    run_command("dd", "if=/dev/zero", f"of={path}", f"count={size_mib // 4}", *options)


@contextmanager
def create_turn_directory(parent_directory: Path) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(dir=parent_directory) as name:
        try:
            yield Path(name)
        finally:
            # In parallel, because with `discard` ext4 waits for the disk after each
            # extent, and random writes into holes make an extent each.
            files = [path for path in Path(name).rglob("*") if path.is_file()]
            with ThreadPoolExecutor(32) as executor:
                list(executor.map(Path.unlink, files))
    os.sync()  # So that freeing the files does not slow the next turn.


@contextmanager
def mount_loop_file_system(directory: Path, kind: str, size_mib: int) -> Iterator[Path]:
    """Yield a new file system on a loop device with direct I/O, backed in `directory`."""
    with ExitStack() as cleanup:
        root = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir=directory)))
        image, mount_point = root / "image", root / "mount"
        prepare_device_file(image, size_mib)
        device = run_command("losetup", "--find", "--show", image).strip()
        cleanup.callback(run_command, "losetup", "--detach", device)
        # Unlike the same option above, this fails if the device would use the page cache.
        run_command("losetup", "--direct-io=on", device)
        run_command(*MKFS_COMMANDS[kind].split(), device)
        mount_point.mkdir()
        run_command("mount", device, mount_point)
        cleanup.callback(run_command, "umount", mount_point)
        yield mount_point


def describe_file_system(directory: Path) -> str:
    mounts = run_command("findmnt", "--json", "--target", directory)
    mount = json.loads(mounts)["filesystems"][-1]
    description, device = str(mount["fstype"]), Path(mount["source"]).resolve().name
    if description == "ext4":
        has_journal = any(Path("/proc/fs/jbd2").glob(f"{device}-*"))
        description += " with a journal" if has_journal else " without a journal"
    if "discard" in mount["options"].split(","):
        description += ", mounted with discard"
    return description + (" on a loop device" if device.startswith("loop") else "")
