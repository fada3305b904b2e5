"""Damages a node's WAL and data files, and finds the damage that remains."""

import itertools
import random
from pathlib import Path

from files import list_live_blocks
from mapped_files import BLOCK_BYTES, MAPPED_DIRECTORY, read_blocks, read_roots
from sectors import SECTOR_BYTES

MARKER = b"corrupted by the audit"
CORRUPT_FRACTION = 0.02
MIN_BLOCK_COUNT = 1000
SCAN_BYTES = 16 << 20


def has_enough_blocks(data_directory: Path) -> bool:
    """A new volume's blocks are only in the WAL."""
    counts = (root.data_block_count for root in read_roots(data_directory))
    return sum(counts) >= MIN_BLOCK_COUNT


def overwrite_bytes(path: Path, offset: int, data: bytes) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(data)


def corrupt_blocks(data_directory: Path, generator: random.Random) -> int:
    """Returns the number of corrupted blocks. The node must be stopped."""
    count = 0
    for path, offset in list_live_blocks(data_directory):
        if generator.random() < CORRUPT_FRACTION and any(read_blocks(path, offset)):
            position = generator.randrange(BLOCK_BYTES - len(MARKER))
            overwrite_bytes(path, offset + position, MARKER)
            count += 1
    if count == 0:
        raise RuntimeError(f"no data block to corrupt in {data_directory}")
    return count


def count_corrupt_blocks(data_directory: Path) -> int:
    """Counts live blocks only: free space keeps its content, and no scrub reads it.

    Beside the clients' threads each system call can wait milliseconds for the GIL, so the reads are large.
    """
    count = 0
    for _, group in itertools.groupby(
        sorted(list_live_blocks(data_directory)),
        lambda it: (it[0], it[1] // SCAN_BYTES),
    ):
        blocks = list(group)
        path, start = blocks[0]
        data = read_blocks(path, start, (blocks[-1][1] - start) // BLOCK_BYTES + 1)
        offsets = (offset - start for _, offset in blocks)
        count += sum(MARKER in data[it : it + BLOCK_BYTES] for it in offsets)
    return count


def restore_blocks(data_directory: Path, snapshot: Path) -> None:
    """Gives each live block the content of its address in `snapshot`. The node must be stopped."""
    for path, offset in list_live_blocks(data_directory):
        old_block = read_blocks(snapshot / path.relative_to(data_directory), offset)
        overwrite_bytes(path, offset, old_block.ljust(BLOCK_BYTES, b"\0"))


def corrupt_wal(path: Path, payload: bytes, generator: random.Random) -> str | None:
    """Damages the batch that holds `payload`, and returns how. The node must be stopped."""
    wal = path.read_bytes()
    offset = wal.find(payload)
    if offset < 0:
        return None
    pages = range(offset - offset % BLOCK_BYTES, -1, -BLOCK_BYTES)
    header = next(page for page in pages if wal.startswith(b"qvol", page + 4))
    sector = offset - offset % SECTOR_BYTES
    trailer = sector + SECTOR_BYTES - 8
    defects = {
        "a bit of its data": (offset, bytes([wal[offset] ^ 1])),
        "a bit of its header": (header + 25, bytes([wal[header + 25] ^ 1])),
        "a bit at the end of a sector": (trailer, bytes([wal[trailer] ^ 1])),
        "a zeroed data sector": (sector, bytes(SECTOR_BYTES)),
        "a zeroed first page": (header, bytes(BLOCK_BYTES)),
    }
    name = generator.choice(list(defects))
    overwrite_bytes(path, *defects[name])
    return name


def tear_checkpoint(directory: Path, generator: random.Random) -> None:
    """Leaves one of two equal checkpoints as a stop after its metadata does. The node must be stopped."""
    paths = [directory / MAPPED_DIRECTORY / f"checkpoint-{copy}" for copy in range(2)]
    frame = paths[0].read_bytes()
    if frame == paths[1].read_bytes():
        metadata_bytes = int.from_bytes(frame[12:16], "little")
        payload_offset = metadata_bytes + -metadata_bytes % BLOCK_BYTES
        with generator.choice(paths).open("r+b") as file:
            file.seek(payload_offset)
            file.write(bytes(len(frame) - payload_offset))
