//! For each TCP connection, the exact blocks of the other connections' evicted writes.
//!
//! A client that has closed its socket after NBD_CMD_DISC cannot be probed, so a conflict that only a
//! merged extent shows would drop its write.

use std::{collections::BTreeMap, ops::Range};

use crate::ConnectionId;

const PAGE_BLOCKS: u64 = 512;
/// For all sets together. Beyond it, the largest set is dropped.
const MAX_PAGE_COUNT: usize = 1 << 15;
/// Bounds the work for each write.
const MAX_SET_COUNT: usize = 16;

#[derive(Clone, Debug, Hash)]
struct BlockSet {
    /// The set has every evicted foreign write after this one.
    since_sequence: u64,
    pages: BTreeMap<u64, [u64; PAGE_BLOCKS as usize / 64]>,
}

impl BlockSet {
    fn insert_blocks(&mut self, blocks: &Range<u64>) {
        for index in get_page_indexes(blocks) {
            let words = self.pages.entry(index).or_default();
            for (first_block, word) in (index * PAGE_BLOCKS..).step_by(64).zip(words) {
                *word |= build_mask(first_block, blocks);
            }
        }
    }

    fn find_block(&self, blocks: &Range<u64>) -> Option<u64> {
        (self.pages.range(get_page_indexes(blocks)))
            .flat_map(|(index, words)| (index * PAGE_BLOCKS..).step_by(64).zip(words))
            .find_map(|(first_block, word)| {
                let bits = word & build_mask(first_block, blocks);
                (bits != 0).then(|| first_block + u64::from(bits.trailing_zeros()))
            })
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct ForeignBlocks {
    sets: BTreeMap<ConnectionId, BlockSet>,
    last_sequence: u64,
}

impl ForeignBlocks {
    /// Gives `connection` an empty set, unless a write after `proven_sequence` has been evicted.
    pub fn record_proof(&mut self, connection: ConnectionId, proven_sequence: u64) {
        if proven_sequence >= self.last_sequence
            && (self.sets.len() < MAX_SET_COUNT || self.sets.contains_key(&connection))
        {
            let set = BlockSet { since_sequence: proven_sequence, pages: BTreeMap::new() };
            self.sets.insert(connection, set);
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.sets.remove(&connection);
    }

    pub fn add_write(&mut self, connection: ConnectionId, sequence: u64, blocks: &Range<u64>) {
        self.last_sequence = sequence;
        let is_oversized = get_page_indexes(blocks).count() > MAX_PAGE_COUNT;
        self.sets.retain(|id, set| {
            if *id == connection || sequence <= set.since_sequence {
                return true;
            }
            if !is_oversized {
                set.insert_blocks(blocks);
            }
            !is_oversized
        });
        while self.count_pages() > MAX_PAGE_COUNT
            && let Some((&id, _)) = self.sets.iter().max_by_key(|(_, set)| set.pages.len())
        {
            self.sets.remove(&id);
        }
    }

    /// Returns the first of `blocks` that another connection may have written after `proven_sequence`,
    /// or else `blocks.end`. Without a set for `connection`, that is `blocks.start`.
    pub fn find_foreign_block(
        &self,
        connection: ConnectionId,
        blocks: &Range<u64>,
        proven_sequence: u64,
    ) -> u64 {
        let set = self.sets.get(&connection).filter(|set| set.since_sequence <= proven_sequence);
        set.map_or(blocks.start, |set| set.find_block(blocks).unwrap_or(blocks.end))
    }

    fn count_pages(&self) -> usize {
        self.sets.values().map(|set| set.pages.len()).sum()
    }
}

fn get_page_indexes(blocks: &Range<u64>) -> Range<u64> {
    blocks.start / PAGE_BLOCKS..blocks.end.div_ceil(PAGE_BLOCKS)
}

/// Returns the bits of `blocks` in the word that starts at `first_block`.
fn build_mask(first_block: u64, blocks: &Range<u64>) -> u64 {
    let [from_start, from_end] = [blocks.start, blocks.end]
        .map(|block| u64::MAX.unbounded_shl(block.saturating_sub(first_block).min(64) as u32));
    from_start & !from_end
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLIENT: ConnectionId = ConnectionId(0);

    #[test]
    fn a_set_has_exactly_the_foreign_blocks_since_the_proof() {
        let mut random = fastrand::Rng::with_seed(0);
        let (mut foreign, mut expected) = (ForeignBlocks::default(), vec![false; 100_000]);
        foreign.record_proof(CLIENT, 100);
        for sequence in 1..=5000 {
            let (start, connection) = (random.u64(..98_000), ConnectionId(random.u64(..3)));
            let end = start + random.u64(1..=if sequence % 100 == 0 { 1500 } else { 3 });
            foreign.add_write(connection, sequence, &(start..end));
            foreign.record_proof(CLIENT, 100);
            if connection != CLIENT && sequence > 100 {
                expected[start as usize..end as usize].fill(true);
            }
        }
        for start in 0..99_000 {
            let blocks = start..start + random.u64(1..100);
            let block = blocks.clone().find(|it| expected[*it as usize]).unwrap_or(blocks.end);
            assert_eq!(foreign.find_foreign_block(CLIENT, &blocks, 100), block, "{blocks:?}");
        }
    }

    #[test]
    fn a_dropped_set_excludes_no_block_until_a_later_proof() {
        let mut foreign = ForeignBlocks::default();
        foreign.record_proof(CLIENT, 0);
        let last_sequence = MAX_PAGE_COUNT as u64 + 1;
        for sequence in 1..=last_sequence {
            assert_eq!(foreign.find_foreign_block(CLIENT, &(0..1), 0), 1);
            let block = sequence * PAGE_BLOCKS;
            foreign.add_write(ConnectionId(1), sequence, &(block..block + 1));
        }
        for (proven_sequence, expected) in [(last_sequence - 1, 0), (last_sequence, 1)] {
            foreign.record_proof(CLIENT, proven_sequence);
            assert_eq!(foreign.find_foreign_block(CLIENT, &(0..1), proven_sequence), expected);
        }
    }
}
