"""Reads and copies a node's data directory, as docs/storage.md defines it."""

import subprocess
from pathlib import Path

BLOCK_BYTES = 4096
SIDE_KINDS = {".blocks-a": 1, ".blocks-b": 2}


def copy_files(source: Path, destination: Path) -> None:
    """Files that `destination` already has keep their inodes, as when a disk is rolled back."""
    subprocess.run(["cp", "-aT", source, destination], check=True)


def select_block_files(files: list[Path]) -> list[Path]:
    return [path for path in files if path.suffix in SIDE_KINDS]


def list_live_blocks(path: Path) -> list[int]:
    """Returns the blocks that the replica's table has in this block file."""
    kind = SIDE_KINDS[path.suffix]
    table_path = path.with_suffix(".table")
    table = table_path.read_bytes() if table_path.exists() else b""
    blocks = range(len(table) // 512 * 32)
    return [b for b in blocks if table[b // 32 * 512 + b % 32 * 15 + 12] == kind]


def measure_files(
    files: list[Path], open_paths: list[Path], assigned_replica_count: int
) -> dict[str, int]:
    """Counts the replicas, files, descriptors and bytes that a node holds beyond its live data.

    `open_paths` has the target of each descriptor. One is allowed for each file of a replica.
    """
    tables = {path for path in files if path.suffix == ".table"}
    block_files = [
        path
        for path in select_block_files(files)
        if path.with_suffix(".table") in tables
    ]
    replica_files = tables.union(block_files)
    live_block_count = sum(len(list_live_blocks(path)) for path in block_files)
    disk_kib = sum(path.stat().st_blocks for path in files) // 2
    return {
        "replica_count": len(tables),
        "surplus_replica_count": len(tables) - assigned_replica_count,
        "other_file_count": len(files) - len(replica_files),
        "other_descriptor_count": len(open_paths)
        - len(replica_files & set(open_paths)),
        "disk_kib": disk_kib,
        "unreferenced_kib": disk_kib - live_block_count * BLOCK_BYTES // 1024,
    }
