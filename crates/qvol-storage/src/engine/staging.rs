//! Chooses where a large payload goes instead of the WAL, and writes it there ahead of its mutation.

use std::ops::Range;

use qvol_core::{BlockData, ReplicaId};

use super::{Engine, Purpose};
use crate::{
    Disk, DiskError, DiskResult, FileId, Side,
    flow::{IoClass, StagedWrite, split_payload},
    replica::MissingPage,
};

impl<D: Disk> Engine<D> {
    /// Returns the side to which a write of `blocks` can go, unless it is to go through the WAL.
    /// The WAL's write-back overwrites in place, so it leaves nothing to punch.
    pub(super) fn choose_side(&mut self, id: ReplicaId, blocks: Range<u64>) -> Option<Side> {
        if blocks.end - blocks.start < self.options.min_bypass_blocks || self.is_space_short() {
            return None;
        }
        let replica = self.state.get_replica(id)?;
        self.reclaimer.record_bypass(self.now);
        let writing_back = self.checkpointer.get_running_generation();
        match replica.find_free_side(blocks.clone(), writing_back, &mut self.table_cache) {
            Ok(side) => side
                .filter(|&side| !self.reclaimer.conflicts_with(FileId::Blocks(id, side), blocks)),
            Err(MissingPage(page)) => {
                self.prefetch_table(id, page);
                None
            }
        }
    }

    /// Returns whether no part of `data` is pending.
    pub(super) fn stage_parts(
        &mut self,
        id: ReplicaId,
        first_block: u64,
        data: &BlockData,
    ) -> bool {
        if self.state.get_healthy_replica(id).is_none() {
            return true;
        }
        let mut is_ready = true;
        for (key, source) in split_payload(id, first_block, data, self.options.min_bypass_blocks) {
            let blocks = key.get_blocks();
            if self.stager.is_durable(key).is_none()
                && self.stager.has_room()
                && let Some(side) = self.choose_side(id, blocks.clone())
            {
                self.reserve_staged_blocks(id, blocks, side);
                let bytes = self.write_arena.copy_uncached(&source).freeze();
                self.stager.insert(key, source, bytes, side.into(), self.priority);
            }
            is_ready &= self.stager.is_durable(key) != Some(false);
        }
        is_ready
    }

    /// If the payload is never logged, the generation's write-back finds the blocks unused.
    fn reserve_staged_blocks(&mut self, id: ReplicaId, blocks: Range<u64>, side: Side) {
        if let Some(replica) = self.state.replicas.get_mut(&id) {
            replica.reserve_blocks(side, blocks, self.state.generation);
            self.checkpointer.open.record_change(self.now, 0);
        }
    }

    /// Carries the reservations of the staged payloads into a new generation.
    pub(super) fn renew_staged_reservations(&mut self) {
        for (id, blocks, placement) in self.stager.start_generation().collect::<Vec<_>>() {
            let side = placement.get_side().expect("this engine places payloads on sides");
            self.reserve_staged_blocks(id, blocks, side);
        }
    }

    /// Payloads stay here while the device is busy, where adjacent ones can still be merged.
    pub(super) fn advance_staging(&mut self) {
        while self.io.is_ready_for(IoClass::Staged)
            && let Some((write, request)) = self.stager.pop_write()
        {
            // The write would recreate the file of a deleted replica.
            if self.state.get_replica(write.keys[0].replica).is_some() {
                self.io.start(Purpose::Stage(write), request);
            } else {
                self.stager.finish_write(&write, false);
            }
        }
    }

    pub(super) fn finish_staged_write(&mut self, write: &StagedWrite, result: DiskResult) {
        self.stager.finish_write(write, result.is_ok());
        if let Err(error) = result {
            self.handle_bypass_failure(Some(write.keys[0].replica), &error);
        }
    }

    pub(super) fn handle_bypass_failure(&mut self, id: Option<ReplicaId>, error: &DiskError) {
        if let Some(replica) = id.and_then(|id| self.state.replicas.get_mut(&id)) {
            replica.has_failed_bypass = true;
        }
        // The error may belong to an unsynced write of the running write-back.
        self.checkpointer.require_retry();
        self.handle_write_failure(error);
    }
}
