//! The requests that a simulated client generates.

use std::{ops::Range, time::Duration};

use qvol_core::MAX_ENTRY_BLOCKS;

use crate::{Access, SECTORS_PER_BLOCK, from_millis, random::Draw};

/// Random requests, in a closed loop.
#[derive(Clone, Debug)]
pub struct Workload {
    pub queue_depth: usize,
    /// Each request follows the previous one of its slot after up to this long.
    pub max_think_time: Duration,
    pub write_percent: u32,
    /// Of the writes, those that zero; of the reads, those that ask for the block status.
    pub sparse_percent: u32,
    pub unaligned_percent: u32,
    /// Requests of more blocks than one entry holds.
    pub large_percent: u32,
    /// Other requests start in this many blocks at the start of the volume, or of one of its regions.
    pub hot_block_count: u64,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            queue_depth: 4,
            max_think_time: from_millis(20),
            write_percent: 50,
            sparse_percent: 10,
            unaligned_percent: 20,
            large_percent: 0,
            hot_block_count: 8,
        }
    }
}

impl Workload {
    pub(crate) fn draw_request(
        &self,
        rng: &mut fastrand::Rng,
        sectors: Range<u64>,
    ) -> (Access, Range<u64>) {
        let access =
            match (rng.draw_percent(self.write_percent), rng.draw_percent(self.sparse_percent)) {
                (true, false) => Access::Write,
                (true, true) => Access::Zero,
                (false, false) => Access::Read,
                (false, true) => Access::Extents,
            };
        let block_count = match rng.draw_percent(self.large_percent) {
            true => rng.u64(MAX_ENTRY_BLOCKS..2 * MAX_ENTRY_BLOCKS),
            false => rng.draw_item(&[1, 1, 1, 2, 3]),
        };
        let mut start = rng.u64(..self.hot_block_count) * SECTORS_PER_BLOCK;
        let mut length = block_count * SECTORS_PER_BLOCK;
        if rng.draw_percent(self.unaligned_percent) {
            start += rng.u64(..SECTORS_PER_BLOCK);
            length -= rng.u64(..SECTORS_PER_BLOCK);
        }
        let start = sectors.start + start % (sectors.end - sectors.start);
        (access, start..sectors.end.min(start + length))
    }
}
