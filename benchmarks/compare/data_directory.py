"""Reads a qvol node's files, in the format that docs/storage.md describes.

All reads are direct, so that they see the disk and leave the page cache as it is.
"""

import hashlib
import mmap
import os
import re
import struct
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path

from processes import MIB, BenchmarkError

BLOCK_BYTES = 4096
#: A frame's checksum, magic, format version, metadata length and salt.
FRAME_PREFIX = struct.Struct("<I4sIIQ")
#: Precedes the checksum at the end of each WAL sector that holds no batch.
FILLER_STAMP = bytes(10) + b"\xff\xff"
#: The precision of `WalState.head_bytes`.
HEAD_RESOLUTION_BYTES = MIB
#: A table page has 8 sectors of 32 entries, and describes 1 MiB of the volume.
SECTOR_BYTES, SECTOR_ENTRY_COUNT, ENTRY_BYTES, KIND_OFFSET = 512, 32, 15, 12
KIND_ZERO = 0
SUFFIX_BY_KIND = {1: ".blocks-a", 2: ".blocks-b"}


class DirectFile:
    def __init__(self, path: Path, buffer_bytes: int) -> None:
        try:
            self.descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
        except OSError as error:
            raise BenchmarkError(f"cannot read {path}: {error}") from error
        # An anonymous mapping has the alignment that O_DIRECT needs.
        self.buffer = memoryview(mmap.mmap(-1, buffer_bytes))

    def read_at(self, offset: int) -> memoryview:
        """Return up to `buffer_bytes` from `offset`, valid until the next read."""
        return self.buffer[: os.preadv(self.descriptor, [self.buffer], offset)]

    def close(self) -> None:
        os.close(self.descriptor)


@dataclass(frozen=True)
class WalState:
    """Offsets count the bytes since the WAL was created, and do not wrap."""

    size_bytes: int
    checkpointed_bytes: int
    head_bytes: int

    def get_backlog_bytes(self) -> int:
        return self.head_bytes - self.checkpointed_bytes


def parse_frame(block: memoryview, field_count: int) -> tuple[int, list[int]] | None:
    """Return the salt and the first header fields, if `block` starts a frame."""
    _, magic, _, _, salt = FRAME_PREFIX.unpack_from(block)
    if magic != b"qvol":
        return None
    # postcard writes integers as LEB128.
    encoded = re.findall(rb"[\x80-\xff]*[\x00-\x7f]", block[FRAME_PREFIX.size : 128])
    return salt, [
        sum((byte & 0x7F) << 7 * index for index, byte in enumerate(field))
        for field in encoded[:field_count]
    ]


def is_unused(blocks: memoryview) -> bool:
    """Return whether the WAL has filler there, or the zeroes of format 1."""
    return blocks[:SECTOR_BYTES][-16:-4] == FILLER_STAMP or not any(blocks)


def read_wal_state(data_directory: Path) -> WalState:
    with closing(DirectFile(data_directory / "checkpoint-0", BLOCK_BYTES)) as file:
        checkpoint = parse_frame(file.read_at(0), 4)
    if checkpoint is None:
        raise BenchmarkError(f"{data_directory}/checkpoint-0 has an unknown format")
    salt, (_number, size_bytes, _sequence, checkpointed_bytes) = checkpoint

    def is_written(offset: int) -> bool:
        """Return whether the next batch in the ring is of `offset`'s lap or later."""
        for start in range(offset, offset + size_bytes, len(wal.buffer)):
            blocks = wal.read_at(start % size_bytes)
            if is_unused(blocks):
                break
            for index in range(0, len(blocks), BLOCK_BYTES):
                batch = parse_frame(blocks[index:], 2)
                if batch and batch[0] == salt:
                    return batch[1][1] >= offset
        return False

    # A binary search, among aligned offsets: the unused end of a lap holds old batches.
    low = checkpointed_bytes // HEAD_RESOLUTION_BYTES
    high = low + size_bytes // HEAD_RESOLUTION_BYTES + 1
    with closing(DirectFile(data_directory / "wal", 8 * BLOCK_BYTES)) as wal:
        while high - low > 1:
            middle = (low + high) // 2
            if is_written(middle * HEAD_RESOLUTION_BYTES):
                low = middle
            else:
                high = middle
    head_bytes = max(checkpointed_bytes, low * HEAD_RESOLUTION_BYTES)
    return WalState(size_bytes, checkpointed_bytes, head_bytes)


def list_page_kinds(table_path: Path) -> Iterator[tuple[int, bytes]]:
    """Yield the volume offset of each table page, and the kind of each of its blocks."""
    with closing(DirectFile(table_path, table_path.stat().st_size or 1)) as file:
        table = file.read_at(0).tobytes()
    entries_bytes = SECTOR_ENTRY_COUNT * ENTRY_BYTES
    for page_start in range(0, len(table), BLOCK_BYTES):
        kinds = b"".join(
            table[start + KIND_OFFSET : start + entries_bytes : ENTRY_BYTES]
            for start in range(page_start, page_start + BLOCK_BYTES, SECTOR_BYTES)
        )
        yield page_start // BLOCK_BYTES * MIB, kinds


@dataclass(frozen=True)
class ReplicaContent:
    #: Of the data blocks and their offsets, whichever side holds them.
    sha256: str
    data_bytes: int


def hash_replica(table_path: Path) -> ReplicaContent:
    digest, data_bytes = hashlib.sha256(), 0
    with ExitStack() as cleanup:
        files: dict[int, DirectFile] = {}
        for offset, kinds in list_page_kinds(table_path):
            sides = {}
            for kind in set(kinds) - {KIND_ZERO}:
                if kind not in SUFFIX_BY_KIND:
                    raise BenchmarkError(f"{table_path}: corrupt block near {offset}")
                if kind not in files:
                    file = DirectFile(table_path.with_suffix(SUFFIX_BY_KIND[kind]), MIB)
                    files[kind] = cleanup.enter_context(closing(file))
                sides[kind] = files[kind].read_at(offset)
            if sides:
                digest.update(struct.pack("<Q", offset) + bytes(map(bool, kinds)))
            for run in re.finditer(rb"\x01+|\x02+", kinds):
                start, end = (index * BLOCK_BYTES for index in run.span())
                blocks = sides[kinds[run.start()]][start:end]
                digest.update(blocks)
                data_bytes += len(blocks)
    return ReplicaContent(digest.hexdigest(), data_bytes)


def compare_replicas(data_directories: list[Path], copy_count: int) -> list[int]:
    """Check that `copy_count` nodes hold each replica's content, after a checkpoint.

    Return the bytes of data in each volume. Replicas are matched by their content, so
    no two volumes may be equal.
    """
    tables = [path for one in data_directories for path in one.glob("*.table")]
    copies: dict[ReplicaContent, list[Path]] = defaultdict(list)
    with ThreadPoolExecutor(24) as executor:
        for table, content in zip(tables, executor.map(hash_replica, tables)):
            copies[content].append(table)
    differences = [
        f"{content}: {' '.join(map(str, paths))}"
        for content, paths in copies.items()
        if not len(paths) == len({path.parent for path in paths}) == copy_count
    ]
    if differences:
        summary = f"replicas differ: these do not have {copy_count} identical copies"
        raise BenchmarkError("\n".join([summary, *differences]))
    return [content.data_bytes for content in copies]
