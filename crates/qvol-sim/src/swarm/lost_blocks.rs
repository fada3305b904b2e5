//! The operator overwrites the blocks of which the faults have destroyed every copy.

use std::ops::Range;

use qvol_core::{IoError, MAX_ENTRY_BLOCKS};

use super::Run;
use crate::{Access, ClientIndex, Outcome, SECTOR_SIZE, VolumeIndex, history::get_sectors};

impl Run {
    pub(super) fn overwrite_lost_blocks(&mut self, volume: VolumeIndex) {
        if !self.damage.may_be_corrupt(&self.world, volume, 0..u64::MAX) {
            return;
        }
        self.delete_damaged_snapshots(volume);
        let sector_count = self.world.get_config(volume).size_bytes / SECTOR_SIZE;
        self.free_role(volume);
        let client = self.world.add_pinned_client(self.world.get_controller(volume), volume);
        let mut previous_end = 0;
        for region in self.world.list_regions(volume) {
            // A recovery from a replica with a bad table page makes all blocks of that page corrupt.
            if self.world.get_volume(volume).origin.is_some() && previous_end < region.start {
                let gap = get_sectors(&(previous_end..region.start), sector_count);
                self.world.check_success(client, Access::Zero, gap);
            }
            previous_end = region.end;
            for first_block in region.clone().step_by(MAX_ENTRY_BLOCKS as usize) {
                let blocks = first_block..region.end.min(first_block + MAX_ENTRY_BLOCKS);
                self.overwrite_if_corrupt(client, blocks, sector_count);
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
