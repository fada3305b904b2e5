"""Sector contents that name their write, volume and position."""

import struct
from itertools import groupby

SECTOR_BYTES = 512
SECTORS_PER_BLOCK = 8
# Values of a sector, besides the positive id of a write.
ZERO = 0
CORRUPT = -1
# Block status reported data, which may have any value.
UNKNOWN = -2

STAMP = struct.Struct("<QII")
STAMPS_PER_SECTOR = SECTOR_BYTES // STAMP.size
ZERO_SECTOR = bytes(SECTOR_BYTES)


def encode_sectors(write_id: int, salt: int, sectors: range) -> bytes:
    return b"".join(STAMP.pack(write_id, salt, s) * STAMPS_PER_SECTOR for s in sectors)


def decode_sector(data: bytes, salt: int, sector: int) -> int:
    if data == ZERO_SECTOR:
        return ZERO
    write_id: int = STAMP.unpack_from(data)[0]
    is_intact = data == STAMP.pack(write_id, salt, sector) * STAMPS_PER_SECTOR
    return write_id if is_intact and write_id else CORRUPT


def decode_extents(extents: list[int], sectors: range) -> list[tuple[int, int]]:
    """Converts `base:allocation`'s alternating lengths and flags to runs of (value, sector count)."""
    values = [
        ZERO if flags else UNKNOWN
        for length, flags in zip(extents[::2], extents[1::2])
        for _ in range(min(length // SECTOR_BYTES, len(sectors)))
    ]
    values += [UNKNOWN] * len(sectors)
    return [(value, len(list(run))) for value, run in groupby(values[: len(sectors)])]


def decode_sectors(data: bytes, salt: int, sectors: range) -> list[tuple[int, int]]:
    """Returns runs of (value, sector count)."""
    values = (
        decode_sector(data[offset : offset + SECTOR_BYTES], salt, sector)
        for offset, sector in zip(range(0, len(data), SECTOR_BYTES), sectors)
    )
    return [(value, len(list(run))) for value, run in groupby(values)]
