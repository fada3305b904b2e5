//! The engine's part of an import: it logs the copies, and runs the requests that free the originals.

use std::ops::Range;

use qvol_core::{
    BLOCK_BYTES, BlockRun, IMPORT_CHUNK_BYTES, ImportProgress, ReplicaId, Storage, StorageError,
};

use super::MappedEngine;
use crate::{
    Disk,
    flow::FreePacing,
    mapped::{purpose::Purpose, run::Run},
    mutation::{ReplicaMutation, split_repairs},
};

/// At most this many times the WAL's size is copied and not yet freed.
const MAX_DUPLICATED_WAL_COUNT: u64 = 4;

impl<D: Disk> MappedEngine<D> {
    pub(super) fn describe_import(&self, id: ReplicaId) -> Option<ImportProgress> {
        let replica = self.store.state.get_replica(id)?;
        let source = replica.source.as_ref()?;
        Some(ImportProgress {
            blocks: source.get_blocks(),
            remaining_bytes: source.get_data_bytes(),
            has_room: self.has_room_for_import(),
        })
    }

    /// The copies take at most half of the free space until their originals are freed.
    fn has_room_for_import(&self) -> bool {
        let bytes = self.reclaimer.get_duplicated_bytes();
        bytes < MAX_DUPLICATED_WAL_COUNT * self.wal.get_capacity()
            && bytes + u64::from(IMPORT_CHUNK_BYTES) <= self.get_importable_bytes()
    }

    fn get_importable_bytes(&self) -> u64 {
        self.store.space.get_importable_count(&self.store.allocator) * BLOCK_BYTES
    }

    /// An overwrite of a block that is not imported needs new space, which the import needs too.
    pub(super) fn has_room_for_sparse_overwrites(&self) -> bool {
        let space = self.get_space();
        !self.reclaimer.has_files() || space.free_bytes >= space.reserve_bytes / 2
    }

    pub(super) fn log_import(
        &mut self,
        id: ReplicaId,
        blocks: Range<u64>,
        runs: Vec<BlockRun>,
    ) -> Result<(), StorageError> {
        self.admit_changes(id)?;
        let replica = &self.store.state.replicas[&id];
        // The blocks of a table page that the device could not read may be intact.
        if replica.source.as_ref().is_none_or(|source| source.cursor != blocks.start)
            || replica.has_lasting_io_error
        {
            return Err(StorageError::Unavailable);
        }
        let bytes = runs.iter().map(BlockRun::get_payload_bytes).sum::<usize>() as u64;
        if bytes > self.get_importable_bytes() {
            return Err(StorageError::NoSpace);
        }
        let mut copies = Vec::with_capacity(runs.len());
        for run in runs {
            if !run.is_unconfirmed() {
                copies.push(run);
                continue;
            }
            // A repair may have replaced it since it was read, with other data of the same version.
            let replica = &self.store.state.replicas[&id];
            match replica.resolve_blocks(&mut self.store.map, run.get_blocks()) {
                Ok(parts) => {
                    let parts = parts.into_iter().filter(Run::is_in_sparse_file);
                    copies.extend(parts.map(|part| run.slice(part.blocks)));
                }
                Err(page) => return self.require_room(Err(page)),
            }
        }
        split_repairs(copies).for_each(|it| self.log_change(id, it, ReplicaMutation::Repair));
        self.reclaimer.record_copy(self.store.state.generation, bytes);
        self.open_generation.record_change(self.now, 0);
        self.mutate_replica(id, ReplicaMutation::AdvanceImport(blocks.end));
        if !self.has_room_for_import() {
            self.open_generation.request_write_back(self.now);
        }
        Ok(())
    }

    pub(super) fn free_sparse_files(&mut self) {
        let position = self.wal.get_durable_position();
        if !self.reclaimer.advance(position) {
            return;
        }
        // A full disk refuses writes until this is done.
        let pacing =
            if self.get_space().is_full { FreePacing::Unpaced } else { FreePacing::AllGuests };
        match self.io.get_free_step(pacing) {
            Ok(step) => match self.reclaimer.start_step(&mut self.store.state, position, step) {
                Some(request) => self.io.start(Purpose::Reclaim, request),
                None => self.store.space.request_measurement(),
            },
            Err(time) => time.into_iter().for_each(|time| self.start_timer(time)),
        }
    }
}
