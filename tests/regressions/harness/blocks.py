"""Labelled guest blocks, and damage to the files that hold them."""

import collections
import os
import struct

KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30
BLOCK_SIZE, LABEL_SIZE = 4096, 32
CRC_TABLE = list(range(256))
for _ in range(8):
    CRC_TABLE = [value >> 1 ^ 0x82F63B78 * (value & 1) for value in CRC_TABLE]


def update_crc32c(state, data):
    """CRC32C without the initial and final inversion, as in Linux's crc32c()."""
    for byte in data:
        state = CRC_TABLE[(state ^ byte) & 0xFF] ^ state >> 8
    return state


BLOCK_BODY = b"." * (BLOCK_SIZE - LABEL_SIZE - 4)
BODY_STATE = update_crc32c(0, BLOCK_BODY)


def encode_label(label, index):
    return f"{label} {index} ".encode()


def build_block(label, index):
    """The block ends with the CRC32C of the rest, so it has the CRC32C of a block of zeroes."""
    text = encode_label(label, index).ljust(LABEL_SIZE)
    return BLOCK_BODY + text + struct.pack("<I", update_crc32c(BODY_STATE, text))


def build_blocks(label, indexes):
    return b"".join(build_block(label, index) for index in indexes)


def get_label(block):
    if not any(block):
        return "zeroes"
    return (
        block[len(BLOCK_BODY) : -4].decode(errors="replace").strip().rsplit(" ", 1)[0]
    )


def count_wrong_blocks(client, expected_labels, indexes):
    """Counts the blocks that hold none of `expected_labels`, by the label that they hold."""
    counts = collections.Counter()
    for first in indexes[::256]:
        data = client.read(
            first * BLOCK_SIZE, min(256, indexes.stop - first) * BLOCK_SIZE
        )
        for index, offset in enumerate(range(0, len(data), BLOCK_SIZE), first):
            block = data[offset : offset + BLOCK_SIZE]
            if all(block != build_block(label, index) for label in expected_labels):
                counts[get_label(block)] += 1
    return dict(counts)


def read_file(path):
    """Reads the first 64 MiB from the device, which the node writes past the page cache."""
    with open(path, "rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return file.read(64 * MIB)


def find_content(paths, content):
    """Returns the first path that holds `content`, and its offset, or None."""
    matches = ((path, read_file(path).find(content)) for path in paths)
    return next((match for match in matches if match[1] >= 0), None)


def overwrite_file(path, offset, data):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), data, offset)
        os.fsync(file.fileno())


def flip_bit(path, offset):
    with open(path, "rb") as file:
        value = os.pread(file.fileno(), 1, offset)[0]
    overwrite_file(path, offset, bytes([value ^ 1]))
