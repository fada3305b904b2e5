"""Reads the maps of a data directory as of its last checkpoint. docs/storage.md has the format.

All reads are direct, so that they see the disk and leave the page cache as it is.
"""

import io
import json
import mmap
import os
import struct
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

BLOCK_BYTES = 4096
DATA_FILE_BLOCKS = 15 << 26
MAPPED_DIRECTORY = "mapped"
#: A frame's checksum, magic, format version, metadata length and salt.
FRAME_PREFIX = struct.Struct("<I4sIIQ")
LAYOUT_TAG = 3
#: A page's magic, checkpoint number, replica, level and count of entries.
PAGE_HEADER = struct.Struct("<4sI8xQB5xH")
#: A run's first block, kind, address and value.
RUN = struct.Struct("<I8xB6sxI")
#: A pointer's first block, address, checkpoint number, count of data blocks and corrupt flag.
POINTER = struct.Struct("<I4xQ4xI8xQB")
NO_ADDRESS, ADDRESS_MASK = 2**64 - 1, 2**48 - 1
KIND_ZERO, KIND_CORRUPT = 0, 255
MAX_ATTEMPT_COUNT = 20

T = TypeVar("T")


class MapError(OSError):
    """A file is damaged, or a running node has replaced it during the read."""


@dataclass(frozen=True)
class Pointer:
    replica: int
    level: int
    first_block: int
    address: int | None
    checkpoint_number: int
    data_block_count: int
    has_corrupt_block: bool


@dataclass(frozen=True)
class Run:
    """Blocks that hold data."""

    first_block: int
    block_count: int
    address: int


@dataclass
class ReplicaMap:
    root: Pointer
    leaves: list[Pointer] = field(default_factory=list)
    runs: list[Run] = field(default_factory=list)


def locate_address(data_directory: Path, address: int) -> tuple[Path, int]:
    """Returns the file and the offset of a block."""
    index, block = divmod(address, DATA_FILE_BLOCKS)
    return data_directory / MAPPED_DIRECTORY / f"data-{index}", block * BLOCK_BYTES


def read_blocks(path: Path, offset: int, block_count: int = 1) -> bytes:
    # An anonymous mapping has the alignment that O_DIRECT needs.
    buffer = mmap.mmap(-1, block_count * BLOCK_BYTES)
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
    try:
        return buffer[: os.preadv(descriptor, [buffer], offset)]
    finally:
        os.close(descriptor)


def read_run(data_directory: Path, run: Run) -> bytes:
    return read_blocks(*locate_address(data_directory, run.address), run.block_count)


def read_varint(stream: io.BytesIO) -> int:
    """postcard writes integers as LEB128."""
    value = shift = 0
    while byte := stream.read(1):
        value, shift = value | (byte[0] & 0x7F) << shift, shift + 7
        if byte[0] < 0x80:
            break
    return value


def read_checkpoint(path: Path) -> tuple[int, bytes]:
    """Returns the checkpoint's number and metadata."""
    first_block = read_blocks(path, 0).ljust(BLOCK_BYTES, b"\0")
    _, magic, _, length, _ = FRAME_PREFIX.unpack_from(first_block)
    if magic != b"qvol":
        return 0, b""
    metadata = read_blocks(path, 0, -(-length // BLOCK_BYTES))[:length]
    return read_varint(io.BytesIO(metadata[FRAME_PREFIX.size :])), metadata


def list_layout_candidates(metadata: bytes) -> Iterator[bytes]:
    """The layout is a tag, its length, and bytes that end with the JSON of its extensions.

    Random bytes, such as a replica's id, can look like that tag and length.
    """
    if (json_start := metadata.rfind(b'{"features"')) < 0:
        return
    text = metadata[json_start:].decode(errors="replace")
    try:
        end = json_start + json.JSONDecoder().raw_decode(text)[1]
    except json.JSONDecodeError:
        return
    stream, start = io.BytesIO(metadata), -1
    while (start := metadata.find(LAYOUT_TAG, start + 1, json_start)) >= 0:
        stream.seek(start + 1)
        if read_varint(stream) == end - stream.tell():
            yield metadata[stream.tell() : json_start]


def decode_root(stream: io.BytesIO) -> Pointer:
    replica, level = struct.unpack("<QB", stream.read(9))
    first_block, _, has_page = (read_varint(stream) for _ in range(3))
    address, number = None, 0
    if has_page:
        address, _, number = (read_varint(stream) for _ in range(3))
    _, count, is_corrupt = (read_varint(stream) for _ in range(3))
    if max(has_page, is_corrupt) > 1:
        raise struct.error(f"has_page={has_page} or is_corrupt={is_corrupt} is no bool")
    address = address and address & ADDRESS_MASK
    return Pointer(replica, level, first_block, address, number, count, is_corrupt > 0)


def retry_on_map_error(read: Callable[[Path], T]) -> Callable[[Path], T]:
    """A running node can replace a checkpoint or a page between two reads."""

    def read_consistently(data_directory: Path) -> T:
        for _ in range(MAX_ATTEMPT_COUNT - 1):
            with suppress(MapError):
                return read(data_directory)
        return read(data_directory)

    return read_consistently


@retry_on_map_error
def read_roots(data_directory: Path) -> list[Pointer]:
    """Returns one for each replica that was ever written."""
    paths = (data_directory / MAPPED_DIRECTORY / f"checkpoint-{it}" for it in range(2))
    results = []
    for layout in list_layout_candidates(max(map(read_checkpoint, paths))[1]):
        stream = io.BytesIO(layout)
        with suppress(struct.error):
            results.append([decode_root(stream) for _ in range(read_varint(stream))])
    if not results:
        raise MapError("the checkpoint has no layout")
    # A false candidate decodes most easily as an empty list.
    return max(results, key=len)


def walk_tree(data_directory: Path, pointer: Pointer) -> Iterator[Pointer | Run]:
    """Yields each leaf's pointer and then its runs, in the order of their blocks."""
    if pointer.address is None:
        return
    page = read_blocks(*locate_address(data_directory, pointer.address))
    *owner, count = PAGE_HEADER.unpack_from(page.ljust(BLOCK_BYTES, b"\0"))
    if owner != [b"qmap", pointer.checkpoint_number, pointer.replica, pointer.level]:
        raise MapError(f"the page of {pointer} has the header {owner}")
    body = page[PAGE_HEADER.size :]
    if pointer.level == 0:
        yield pointer
        for first_block, kind, address, _ in RUN.iter_unpack(body[: count * RUN.size]):
            if kind not in (KIND_ZERO, KIND_CORRUPT):
                yield Run(first_block, kind, int.from_bytes(address, "little"))
        return
    for first, address, *rest in POINTER.iter_unpack(body[: count * POINTER.size]):
        address = None if address == NO_ADDRESS else address & ADDRESS_MASK
        child = Pointer(pointer.replica, pointer.level - 1, first, address, *rest)
        yield from walk_tree(data_directory, child)


def read_map(data_directory: Path, root: Pointer) -> ReplicaMap:
    entries = list(walk_tree(data_directory, root))
    leaves = [it for it in entries if isinstance(it, Pointer)]
    return ReplicaMap(root, leaves, [it for it in entries if isinstance(it, Run)])


@retry_on_map_error
def read_maps(data_directory: Path) -> list[ReplicaMap]:
    return [read_map(data_directory, it) for it in read_roots(data_directory)]
