//! Finds the ranges whose blocks are scattered over the data files, so that they can be rewritten.
//!
//! Nothing of this is stored. After a restart, the scrub and the guests' reads find them again.

use std::{collections::BTreeMap, ops::Range};

use qvol_core::{MAX_ENTRY_BLOCKS, ReplicaId};
use rangemap::RangeSet;

use super::run::{Address, Run, is_adjacent};

/// An aligned *chunk* is rewritten by one request.
const CHUNK_BLOCKS: u64 = MAX_ENTRY_BLOCKS;
/// A *break* is a block that does not follow the previous block's data. With this many, the requests of a
/// chunk's read cost as much as its bytes.
pub const MIN_BREAK_COUNT: usize =
    (CHUNK_BLOCKS * qvol_core::BLOCK_BYTES / qvol_core::REQUEST_COST) as usize;
/// A chunk that is still being filled would otherwise be rewritten many times.
const MIN_REWRITTEN_BLOCKS: u64 = CHUNK_BLOCKS * 3 / 4;
/// Of each replica, and of all that have any.
const MAX_RANGE_COUNT: usize = 4096;
const MAX_REPLICA_COUNT: usize = 64;

/// Blocks that hold data, and the address of the first.
pub type Extent = (Range<u64>, Address);

pub fn get_extent(run: &Run) -> Option<Extent> {
    Some((run.blocks.clone(), run.get_addresses()?.start))
}

fn is_break((blocks, address): &Extent, (next_blocks, next_address): &Extent) -> bool {
    blocks.end == next_blocks.start
        && !is_adjacent(address + (blocks.end - blocks.start), *next_address)
}

/// Returns the blocks to rewrite, of a chunk whose values are `runs`.
pub fn find_fragmented_blocks(runs: &[Run]) -> Option<Range<u64>> {
    runs.split(|run| run.get_addresses().is_none()).find_map(|runs| {
        let blocks = runs.first()?.blocks.start..runs.last()?.blocks.end;
        let extents = || runs.iter().filter_map(get_extent);
        let breaks = extents().zip(extents().skip(1)).filter(|(left, right)| is_break(left, right));
        (blocks.end - blocks.start >= MIN_REWRITTEN_BLOCKS && breaks.count() >= MIN_BREAK_COUNT)
            .then_some(blocks)
    })
}

/// The indexes of the chunks that may be fragmented.
#[derive(Default)]
pub struct Fragments(BTreeMap<ReplicaId, RangeSet<u64>>);

impl Fragments {
    /// `extents` are in order. They may be only a part of a chunk, so half of the breaks suffice.
    pub fn record_extents(
        &mut self,
        replica: ReplicaId,
        mut extents: impl Iterator<Item = Extent>,
    ) {
        let Some(mut last) = extents.next() else { return };
        let (mut chunk, mut break_count) = (0, 0);
        for next in extents {
            if is_break(&last, &next) {
                let index = next.0.start / CHUNK_BLOCKS;
                (chunk, break_count) = (index, if index == chunk { break_count + 1 } else { 1 });
                if break_count == MIN_BREAK_COUNT / 2 {
                    self.insert_chunk(replica, chunk);
                }
            }
            last = next;
        }
    }

    fn insert_chunk(&mut self, replica: ReplicaId, index: u64) {
        if self.0.len() < MAX_REPLICA_COUNT || self.0.contains_key(&replica) {
            let chunks = self.0.entry(replica).or_default();
            if chunks.len() < MAX_RANGE_COUNT {
                chunks.insert(index..index + 1);
            }
        }
    }

    /// Returns the blocks of the first chunk.
    pub fn get_chunk(&self) -> Option<(ReplicaId, Range<u64>)> {
        let (replica, chunks) = self.0.first_key_value()?;
        let start = chunks.first()?.start * CHUNK_BLOCKS;
        Some((*replica, start..start + CHUNK_BLOCKS))
    }

    /// Removes the chunk of [`Self::get_chunk`].
    pub fn remove_chunk(&mut self) {
        let Some(mut entry) = self.0.first_entry() else { return };
        let index = entry.get().first().map_or(0, |chunks| chunks.start);
        entry.get_mut().remove(index..index + 1);
        if entry.get().is_empty() {
            entry.remove();
        }
    }
}
