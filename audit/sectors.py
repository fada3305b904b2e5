"""Sector contents that name their write, volume and position.

The blocks of one write in three have a zero block's CRC32C, and those of another share a different one.
"""

import struct
from functools import lru_cache
from itertools import groupby

SECTOR_BYTES = 512
SECTORS_PER_BLOCK = 8
# Values of a sector, besides the positive id of a write.
ZERO = 0
CORRUPT = -1
# Block status reported data, which may have any value.
UNKNOWN = -2

# A number, the volume's salt, and a trailer. A sector repeats its write's stamp and its own.
STAMP = struct.Struct("<QII")
STAMP_PAIRS_PER_SECTOR = SECTOR_BYTES // STAMP.size // 2
ZERO_SECTOR = bytes(SECTOR_BYTES)
CRC_TABLE = list(range(256))
for _ in range(8):
    CRC_TABLE = [value >> 1 ^ 0x82F63B78 * (value & 1) for value in CRC_TABLE]


@lru_cache(maxsize=1 << 18)
def build_stamp(number: int, salt: int, residue: int) -> bytes:
    """The stamp's CRC32C depends only on `residue`. With 0, it is that of zeroes."""
    state = 0
    for byte in STAMP.pack(number, salt, 0)[:-4]:
        state = CRC_TABLE[(state ^ byte) & 0xFF] ^ state >> 8
    return STAMP.pack(number, salt, state ^ residue)


def encode_sector(write_id: int, salt: int, sector: int) -> bytes:
    residue = (0, 1, write_id & 0xFFFFFFFF)[write_id % 3]
    pair = build_stamp(write_id, salt, residue) + build_stamp(sector, 0, 0)
    return pair * STAMP_PAIRS_PER_SECTOR


def encode_sectors(write_id: int, salt: int, sectors: range) -> bytes:
    return b"".join(encode_sector(write_id, salt, sector) for sector in sectors)


def decode_sector(data: bytes, salt: int, sector: int) -> int:
    if data == ZERO_SECTOR:
        return ZERO
    write_id: int = STAMP.unpack_from(data)[0]
    is_intact = data == encode_sector(write_id, salt, sector)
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
