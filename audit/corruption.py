"""Overwrites data in a node's block files with a marker, and finds the markers that remain."""

import random
from contextlib import suppress
from pathlib import Path

from files import BLOCK_BYTES, list_live_blocks, select_block_files

MARKER = b"corrupted by the audit"
CORRUPT_FRACTION = 0.02
MIN_BLOCK_COUNT = 1000


def has_enough_blocks(files: list[Path]) -> bool:
    """A new volume's blocks are only in the WAL."""
    with suppress(FileNotFoundError):
        counts = (len(list_live_blocks(path)) for path in select_block_files(files))
        return sum(counts) >= MIN_BLOCK_COUNT
    return False


def corrupt_blocks(files: list[Path], generator: random.Random) -> int:
    """Returns the number of corrupted blocks. The node must be stopped."""
    count = 0
    for path in select_block_files(files):
        data = path.read_bytes()
        with path.open("r+b") as file:
            # A crash can leave data that no block refers to, and no scrub reads.
            for offset in (block * BLOCK_BYTES for block in list_live_blocks(path)):
                is_selected = generator.random() < CORRUPT_FRACTION
                if is_selected and any(data[offset : offset + BLOCK_BYTES]):
                    file.seek(offset + generator.randrange(BLOCK_BYTES - len(MARKER)))
                    file.write(MARKER)
                    count += 1
    if count == 0:
        raise RuntimeError(f"no data block to corrupt in {files}")
    return count


def count_corrupt_blocks(files: list[Path]) -> int:
    """Counts live blocks only: a node may defer the punch of one that was discarded or moved."""
    count = 0
    for path in select_block_files(files):
        # The node deletes the files of a replica that has moved.
        with suppress(FileNotFoundError):
            data = path.read_bytes()
            count += sum(
                MARKER in data[block * BLOCK_BYTES : (block + 1) * BLOCK_BYTES]
                for block in list_live_blocks(path)
            )
    return count
