"""Reads a qvol node's files, in the format that docs/storage.md describes.

All reads are direct, so that they see the disk and leave the page cache as it is.
"""

import hashlib
import mmap
import os
import re
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

from mapped_files import (
    BLOCK_BYTES,
    FRAME_PREFIX,
    MAPPED_DIRECTORY,
    Pointer,
    Run,
    read_roots,
    read_run,
    walk_tree,
)
from processes import MIB, BenchmarkError

SECTOR_BYTES = 512
#: Precedes the checksum at the end of each WAL sector that holds no batch.
FILLER_STAMP = bytes(10) + b"\xff\xff"
#: The precision of `WalState.head_bytes`.
HEAD_RESOLUTION_BYTES = MIB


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
    directory = data_directory / MAPPED_DIRECTORY
    with closing(DirectFile(directory / "checkpoint-0", BLOCK_BYTES)) as file:
        checkpoint = parse_frame(file.read_at(0), 4)
    if checkpoint is None:
        raise BenchmarkError(f"{directory}/checkpoint-0 has an unknown format")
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
    with closing(DirectFile(directory / "wal", 8 * BLOCK_BYTES)) as wal:
        while high - low > 1:
            middle = (low + high) // 2
            if is_written(middle * HEAD_RESOLUTION_BYTES):
                low = middle
            else:
                high = middle
    head_bytes = max(checkpointed_bytes, low * HEAD_RESOLUTION_BYTES)
    return WalState(size_bytes, checkpointed_bytes, head_bytes)


@dataclass(frozen=True)
class ReplicaContent:
    #: Of the data blocks and their offsets, wherever the files hold them.
    sha256: str
    data_bytes: int


def hash_replica(data_directory: Path, root: Pointer) -> ReplicaContent:
    if root.has_corrupt_block:
        raise BenchmarkError(
            f"{data_directory}: {root.replica:016x} has a corrupt block"
        )
    digest, block_count, end_block = hashlib.sha256(), 0, 0
    for run in (it for it in walk_tree(data_directory, root) if isinstance(it, Run)):
        # Equal replicas can split their runs at different blocks.
        if run.first_block != end_block:
            digest.update(run.first_block.to_bytes(8, "little"))
        digest.update(read_run(data_directory, run))
        block_count += run.block_count
        end_block = run.first_block + run.block_count
    return ReplicaContent(digest.hexdigest(), block_count * BLOCK_BYTES)


def compare_replicas(data_directories: list[Path], copy_count: int) -> list[int]:
    """Check that `copy_count` nodes hold each replica's content, after a checkpoint.

    Return the bytes of data in each volume. Replicas are matched by their content, so
    no two volumes may be equal.
    """
    replicas = [(path, root) for path in data_directories for root in read_roots(path)]
    copies: dict[ReplicaContent, list[Path]] = defaultdict(list)
    with ThreadPoolExecutor(24) as executor:
        contents = executor.map(lambda replica: hash_replica(*replica), replicas)
        for (path, _), content in zip(replicas, contents):
            copies[content].append(path)
    differences = [
        f"{content}: {' '.join(map(str, paths))}"
        for content, paths in copies.items()
        if not len(paths) == len(set(paths)) == copy_count
    ]
    if differences:
        summary = f"replicas differ: these do not have {copy_count} identical copies"
        raise BenchmarkError("\n".join([summary, *differences]))
    return [content.data_bytes for content in copies]
