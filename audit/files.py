"""Reads and copies a node's data directory, as docs/storage.md defines it."""

import re
import subprocess
from pathlib import Path

from mapped_files import BLOCK_BYTES, locate_address, read_maps

ENGINE_FILE_NAME = re.compile(r"wal|space|(checkpoint|data)-\d+")


def copy_files(source: Path, destination: Path) -> None:
    """Files that `destination` already has keep their inodes, as when a disk is rolled back."""
    subprocess.run(["cp", "-aT", source, destination], check=True)


def list_live_blocks(data_directory: Path) -> list[tuple[Path, int]]:
    """Returns the file and the offset of each block of data that the last checkpoint refers to."""
    return [
        locate_address(data_directory, run.address + index)
        for replica_map in read_maps(data_directory)
        for run in replica_map.runs
        for index in range(run.block_count)
    ]


def sum_allocated_kib(files: list[Path]) -> int:
    return sum(path.stat().st_blocks for path in files) // 2


def measure_files(
    files: list[Path],
    open_paths: list[Path],
    live_block_counts: list[int],
    assigned_replica_count: int,
    occupied_kib: int | None,
) -> dict[str, int]:
    """Counts the replicas, files, descriptors and bytes that a node holds beyond its live data.

    `open_paths` has the target of each descriptor, and `live_block_counts` an item for each replica.
    `occupied_kib` is the part of the node's `capacity` that is not free. It leaves out the data files'
    slack, but no block that the engine has leaked on disk or in memory. Without it, slack counts too.
    """
    disk_kib = sum_allocated_kib(files)
    live_kib = sum(live_block_counts) * BLOCK_BYTES // 1024
    if occupied_kib is None:
        occupied_kib = disk_kib
    else:
        other_files = [it for it in files if not ENGINE_FILE_NAME.fullmatch(it.name)]
        occupied_kib += sum_allocated_kib(other_files)
    return {
        "replica_count": len(live_block_counts),
        "surplus_replica_count": len(live_block_counts) - assigned_replica_count,
        "other_file_count": len(files),
        "other_descriptor_count": len(open_paths),
        "disk_kib": disk_kib,
        "live_kib": live_kib,
        "unreferenced_kib": occupied_kib - live_kib,
    }
