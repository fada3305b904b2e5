"""Overwrites data in a node's block files with a marker, and finds the markers that remain."""

import random
from contextlib import suppress
from pathlib import Path

BLOCK_BYTES = 4096
MARKER = b"corrupted by the audit"
CORRUPT_FRACTION = 0.02
MIN_ALLOCATED_BYTES = 4 << 20


def select_block_files(files: list[Path]) -> list[Path]:
    return [path for path in files if path.suffix.startswith(".blocks")]


def has_enough_blocks(files: list[Path]) -> bool:
    """A new volume's blocks are only in the WAL."""
    with suppress(FileNotFoundError):
        sizes = (path.stat().st_blocks * 512 for path in select_block_files(files))
        return sum(sizes) >= MIN_ALLOCATED_BYTES
    return False


def corrupt_blocks(files: list[Path], generator: random.Random) -> int:
    """Returns the number of corrupted blocks. The node must be stopped."""
    count = 0
    for path in select_block_files(files):
        data = path.read_bytes()
        with path.open("r+b") as file:
            for offset in range(0, len(data), BLOCK_BYTES):
                is_selected = generator.random() < CORRUPT_FRACTION
                if is_selected and any(data[offset : offset + BLOCK_BYTES]):
                    file.seek(offset + generator.randrange(BLOCK_BYTES - len(MARKER)))
                    file.write(MARKER)
                    count += 1
    if count == 0:
        raise RuntimeError(f"no data block to corrupt in {files}")
    return count


def count_corrupt_blocks(files: list[Path]) -> int:
    count = 0
    for path in select_block_files(files):
        # The node deletes the files of a replica that has moved.
        with suppress(FileNotFoundError):
            count += path.read_bytes().count(MARKER)
    return count
