"""Damages a node's WAL and block files, and finds the damage that remains."""

import random
from contextlib import suppress
from pathlib import Path

from files import BLOCK_BYTES, list_live_blocks, select_block_files
from sectors import SECTOR_BYTES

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
    with path.open("r+b") as file:
        file.seek(defects[name][0])
        file.write(defects[name][1])
    return name


def tear_checkpoint(directory: Path, generator: random.Random) -> None:
    """Leaves one of two equal checkpoints as a stop after its metadata does. The node must be stopped."""
    paths = [directory / f"checkpoint-{copy}" for copy in range(2)]
    frame = paths[0].read_bytes()
    if frame == paths[1].read_bytes():
        metadata_bytes = int.from_bytes(frame[12:16], "little")
        payload_offset = metadata_bytes + -metadata_bytes % BLOCK_BYTES
        with generator.choice(paths).open("r+b") as file:
            file.seek(payload_offset)
            file.write(bytes(len(frame) - payload_offset))
