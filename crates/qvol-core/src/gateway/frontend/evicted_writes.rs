//! Summarizes, by extent, the writes that have left the exact history.

use std::{collections::BTreeMap, ops::Range};

use crate::ConnectionId;

/// Beyond this count, neighbours are merged with the blocks between them.
const MAX_EXTENT_COUNT: usize = 4096;
/// No merge crosses a region's boundary, which bounds the blocks that a write seems to cover.
const MAX_REGION_COUNT: u64 = MAX_EXTENT_COUNT as u64 / 4;

/// The sequence of an extent's last write, and of the last from any other connection. 0 means none.
#[derive(Clone, Copy, Debug, Hash)]
struct Extent {
    end: u64,
    last_connection: ConnectionId,
    last_sequence: u64,
    other_sequence: u64,
}

impl Extent {
    fn get_foreign_sequence(&self, connection: ConnectionId) -> u64 {
        match self.last_connection == connection {
            true => self.other_sequence,
            false => self.last_sequence,
        }
    }

    fn merge(self, other: Self, end: u64) -> Self {
        let (older, newer) = match self.last_sequence < other.last_sequence {
            true => (self, other),
            false => (other, self),
        };
        let foreign_sequence = older.get_foreign_sequence(newer.last_connection);
        Self { end, other_sequence: newer.other_sequence.max(foreign_sequence), ..newer }
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct EvictedWrites {
    /// Disjoint, by first block.
    extents: BTreeMap<u64, Extent>,
}

impl EvictedWrites {
    pub fn add_write(&mut self, connection: ConnectionId, sequence: u64, blocks: &Range<u64>) {
        self.split_extent(blocks.start);
        self.split_extent(blocks.end);
        let write = Extent {
            end: blocks.end,
            last_connection: connection,
            last_sequence: sequence,
            other_sequence: 0,
        };
        let mut start = blocks.start;
        while start < blocks.end {
            let extent = match self.extents.range(start..blocks.end).next() {
                Some((&next_start, next)) if next_start == start => next.merge(write, next.end),
                Some((&end, _)) => Extent { end, ..write },
                None => write,
            };
            self.extents.insert(start, extent);
            start = extent.end;
        }
        while self.extents.len() > MAX_EXTENT_COUNT {
            self.merge_closest_extents();
        }
    }

    fn split_extent(&mut self, block: u64) {
        if let Some((_, head)) = self.extents.range_mut(..block).next_back()
            && head.end > block
        {
            let tail = *head;
            head.end = block;
            self.extents.insert(block, tail);
        }
    }

    /// Merges a quarter of the neighbours. Each region's boundary excludes at most two pairs.
    fn merge_closest_extents(&mut self) {
        let mut extents = Vec::from_iter(std::mem::take(&mut self.extents).into_iter().enumerate());
        let block_count = extents.last().map_or(0, |(_, (_, last))| last.end);
        let shift = block_count.div_ceil(MAX_REGION_COUNT).next_power_of_two().ilog2();
        let mut candidates = Vec::from_iter(extents.windows(2).filter_map(|pair| {
            let [(_, (start, first)), (index, (second_start, second))] = [pair[0], pair[1]];
            let misattributed_blocks = match first.last_connection == second.last_connection {
                true => second_start - first.end,
                false => second.end - start,
            };
            (start >> shift == (second.end - 1) >> shift).then_some((misattributed_blocks, index))
        }));
        let mut is_merged = vec![false; extents.len()];
        for (_, index) in candidates.select_nth_unstable(extents.len() / 4).0 {
            is_merged[*index] = true;
        }
        extents.dedup_by(|(index, (_, second)), (_, (_, first))| {
            if is_merged[*index] {
                *first = first.merge(*second, second.end);
            }
            is_merged[*index]
        });
        self.extents = extents.into_iter().map(|(_, entry)| entry).collect();
    }

    /// Returns the first of `blocks` that another connection than `connection` may have written after
    /// `proven_sequence`, or else `blocks.end`.
    pub fn find_foreign_block(
        &self,
        connection: ConnectionId,
        blocks: &Range<u64>,
        proven_sequence: u64,
    ) -> u64 {
        let previous = self.extents.range(..blocks.start).next_back();
        (previous.filter(|(_, extent)| extent.end > blocks.start).into_iter())
            .chain(self.extents.range(blocks.clone()))
            .find(|(_, extent)| extent.get_foreign_sequence(connection) > proven_sequence)
            .map_or(blocks.end, |(start, _)| blocks.start.max(*start))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merges_hide_no_foreign_write_and_stay_in_its_region() {
        const BLOCK_COUNT: u64 = 1 << 16;
        const REGION_BLOCKS: u64 = BLOCK_COUNT / MAX_REGION_COUNT;
        for seed in 0..8 {
            let mut random = fastrand::Rng::with_seed(seed);
            let mut evicted = EvictedWrites::default();
            let mut foreign_sequences = vec![0; BLOCK_COUNT as usize];
            for sequence in 1..=20_000 {
                let length = random.u64(1..=if sequence % 1000 == 0 { 8000 } else { 1 + seed });
                let (start, connection) = (random.u64(..=BLOCK_COUNT - length), random.u64(..3));
                evicted.add_write(ConnectionId(connection), sequence, &(start..start + length));
                assert!(evicted.extents.len() <= MAX_EXTENT_COUNT);
                if connection != 0 {
                    foreign_sequences[start as usize..][..length as usize].fill(sequence);
                }
            }
            for block in 0..BLOCK_COUNT {
                let is_foreign = |proven_sequence| {
                    let blocks = block..block + 1;
                    evicted.find_foreign_block(ConnectionId(0), &blocks, proven_sequence) == block
                };
                let sequence = foreign_sequences[block as usize];
                assert!(sequence == 0 || is_foreign(sequence - 1), "seed={seed} block={block}");
                let mut regions = foreign_sequences.chunks(REGION_BLOCKS as usize);
                let region = regions.nth((block / REGION_BLOCKS) as usize).unwrap();
                assert!(!is_foreign(*region.iter().max().unwrap()), "seed={seed} block={block}");
            }
        }
    }
}
