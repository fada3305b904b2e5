//! The operator overwrites the blocks of which the faults have destroyed every copy.

use std::ops::Range;

use qvol_core::{BLOCK_BYTES, IoError, MAX_ENTRY_BLOCKS};

use super::Run;
use crate::{Access, ClientIndex, Outcome, SECTOR_SIZE, VolumeIndex, history::get_sectors};

/// A recovery from a replica with a bad table page makes all blocks of that page corrupt.
const TABLE_PAGE_BLOCKS: u64 = 256;

impl Run {
    pub(super) fn overwrite_lost_blocks(&mut self, volume: VolumeIndex) {
        if !self.damage.may_be_corrupt(0..u64::MAX) {
            return;
        }
        let size_bytes = self.world.get_config(volume).size_bytes;
        let is_recovered = self.world.get_volume(volume).origin.is_some();
        let alignment = if is_recovered { TABLE_PAGE_BLOCKS } else { 1 };
        let client = self.world.add_pinned_client(self.world.get_controller(volume), volume);
        for region in self.world.list_regions(volume) {
            let start = region.start - region.start % alignment;
            let end = region.end.next_multiple_of(alignment).min(size_bytes.div_ceil(BLOCK_BYTES));
            for first_block in (start..end).step_by(MAX_ENTRY_BLOCKS as usize) {
                let blocks = first_block..end.min(first_block + MAX_ENTRY_BLOCKS);
                self.overwrite_if_corrupt(client, blocks, size_bytes / SECTOR_SIZE);
            }
        }
        self.world.remove_client(client);
    }

    /// Leaves the readable blocks as they are, for the later checks.
    fn overwrite_if_corrupt(&mut self, client: ClientIndex, blocks: Range<u64>, sector_count: u64) {
        let sectors = get_sectors(&blocks, sector_count);
        let read = self.world.submit(client, Access::Read, sectors.clone());
        if self.world.wait_for_outcome(read) != Outcome::Failed(IoError::Corrupt) {
            return;
        }
        let middle = blocks.start.midpoint(blocks.end);
        if middle == blocks.start {
            self.world.check_success(client, Access::Zero, sectors);
        } else {
            self.overwrite_if_corrupt(client, blocks.start..middle, sector_count);
            self.overwrite_if_corrupt(client, middle..blocks.end, sector_count);
        }
    }
}
