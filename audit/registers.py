"""Linearizability of one volume's sectors.

The writes to a sector are issued one at a time, so their ids order them. A write with no
successful reply may take effect or not, but never after a later write. A sector's floor is the
newest write that was acknowledged or read: a read that begins later must return that write, or
a newer one that has begun.
"""

from bisect import bisect_left

from sectors import SECTORS_PER_BLOCK, UNKNOWN, ZERO


class Registers:
    def __init__(self, sector_count: int) -> None:
        self.floors = [0] * sector_count
        # The initial contents count as discard 0.
        self.discard_ids = [[0] for _ in range(sector_count)]
        self.written_sectors: dict[int, range] = {}

    def begin_write(self, write_id: int, sectors: range, is_discard: bool) -> None:
        if is_discard:
            for sector in sectors:
                self.discard_ids[sector].append(write_id)
        else:
            self.written_sectors[write_id] = sectors

    def acknowledge_write(self, write_id: int, sectors: range) -> None:
        for sector in sectors:
            self.floors[sector] = max(self.floors[sector], write_id)

    def begin_read(self, sectors: range) -> list[int]:
        return self.floors[sectors.start : sectors.stop]

    def end_read(
        self, sectors: range, floors: list[int], runs: list[list[int]]
    ) -> str | None:
        """Returns the first violation, given the `floors` from the read's start."""
        self.raise_block_floors(sectors, floors, runs)
        values = (value for value, count in runs for _ in range(count))
        for sector, floor, value in zip(sectors, floors, values, strict=True):
            if value == UNKNOWN:
                continue
            write_id = value
            if value == ZERO:
                # The oldest discard that explains the zeros constrains later reads least.
                discard_ids = self.discard_ids[sector]
                index = bisect_left(discard_ids, floor)
                write_id = discard_ids[min(index, len(discard_ids) - 1)]
            elif sector not in self.written_sectors.get(value, ()):
                return f"sector {sector} holds {value}, which is corrupt or from a fenced writer"
            if write_id < floor:
                return f"sector {sector} holds write {write_id}, but {floor} had replaced it"
            self.floors[sector] = max(self.floors[sector], write_id)
        return None

    def raise_block_floors(
        self, sectors: range, floors: list[int], runs: list[list[int]]
    ) -> None:
        """Blocks are atomic: a write that is read has reached all its sectors in that block."""
        start = sectors.start
        for value, count in runs:
            stop = start + count
            before = range(start - start % SECTORS_PER_BLOCK, start)
            after = range(stop, stop + -stop % SECTORS_PER_BLOCK)
            for sector in (*before, *after):
                if sector in self.written_sectors.get(value, ()):
                    self.floors[sector] = max(self.floors[sector], value)
                    if sector in sectors:
                        index = sector - sectors.start
                        floors[index] = max(floors[index], value)
            start = stop
