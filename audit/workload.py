"""Chooses requests: a few hot blocks, the rest uniform, partial blocks and discards."""

import random
from collections import deque
from dataclasses import dataclass

from sectors import SECTORS_PER_BLOCK

HOT_SECTOR_COUNT = 32 * SECTORS_PER_BLOCK
SWEEP_SECTOR_COUNT = 1024
SECTORS_PER_MIB = 2048


@dataclass(frozen=True)
class HeavyLoad:
    """A writer that keeps its queue full of whole blocks, at uniform offsets."""

    queue_depth: int
    # Each write is drawn from these (kind, sector count).
    writes: tuple[tuple[str, int], ...]


HEAVY_LOADS = {
    "large-writes": HeavyLoad(16, (("write", SECTORS_PER_MIB),)),
    "deep-queue": HeavyLoad(128, (("write", SECTORS_PER_BLOCK),)),
    "discards": HeavyLoad(
        8, (("write", 256), ("write", 256), ("trim", SECTORS_PER_MIB), ("zero", 512))
    ),
}


class Volume:
    def __init__(self, name: str, sector_count: int, generator: random.Random) -> None:
        self.name = name
        self.sector_count = sector_count
        self.generator = generator
        self.salt = generator.getrandbits(32)
        self.recent_writes: deque[range] = deque(maxlen=32)
        self.heavy_load: HeavyLoad | None = None

    def choose_sectors(self, alignment: int) -> range:
        generator = self.generator
        limit = HOT_SECTOR_COUNT if generator.random() < 0.4 else self.sector_count
        first = generator.randrange(0, limit, alignment)
        # The longest requests exceed the 256 KiB of one log entry.
        (maximum,) = generator.choices((8, 64, 1200), (900, 97, 3))
        count = generator.randrange(alignment, maximum + 1, alignment)
        return range(first, min(first + count, self.sector_count))

    def choose_write(self) -> tuple[str, range]:
        if self.heavy_load:
            kind, count = self.generator.choice(self.heavy_load.writes)
            end = self.sector_count - count + 1
            first = self.generator.randrange(0, end, SECTORS_PER_BLOCK)
            sectors = range(first, first + count)
        else:
            (kind,) = self.generator.choices(("write", "zero", "trim"), (90, 5, 5))
            is_aligned = self.generator.random() < 0.6
            sectors = self.choose_sectors(SECTORS_PER_BLOCK if is_aligned else 1)
        self.recent_writes.append(sectors)
        return kind, sectors

    def choose_read(self) -> tuple[str, range]:
        (kind,) = self.generator.choices(("read", "block_status"), (95, 5))
        if self.recent_writes and self.generator.random() < 0.6:
            return kind, self.generator.choice(self.recent_writes)
        return kind, self.choose_sectors(1)

    def list_sweep_ranges(self) -> list[range]:
        return [
            range(first, min(first + SWEEP_SECTOR_COUNT, self.sector_count))
            for first in range(0, self.sector_count, SWEEP_SECTOR_COUNT)
        ]
