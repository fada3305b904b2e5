//! The engine's part of an import: it logs the copies, and runs the requests that free the originals.

use std::ops::Range;

use qvol_core::{
    BLOCK_BYTES, BlockRun, DiskSpace, IMPORT_CHUNK_BYTES, ImportProgress, MAX_ENTRY_BLOCKS,
    ReplicaId, Storage, StorageError,
};

use super::MappedEngine;
use crate::{
    Disk,
    flow::FreePacing,
    mapped::{purpose::Purpose, run::Run, view::View},
    mutation::{ReplicaMutation, split_repairs},
};

/// At most this many times the WAL's size is copied and not yet freed.
const MAX_DUPLICATED_WAL_COUNT: u64 = 4;
/// With less than this fraction of the disk free, the import yields to nothing.
const SHORT_SPACE_DIVISOR: u64 = 10;

impl<D: Disk> MappedEngine<D> {
    pub(super) fn describe_import(&self, id: ReplicaId) -> Option<ImportProgress> {
        let replica = self.store.state.get_replica(id)?;
        let source = replica.source.as_ref()?;
        Some(ImportProgress {
            blocks: source.get_blocks(),
            remaining_bytes: source.get_data_bytes(),
            max_chunk_bytes: self.get_max_chunk_bytes(),
            is_space_short: self.is_space_short(),
        })
    }

    fn is_space_short(&self) -> bool {
        let DiskSpace { capacity_bytes, free_bytes, reserve_bytes, .. } = self.get_space();
        free_bytes < (capacity_bytes / SHORT_SPACE_DIVISOR).max(2 * reserve_bytes)
    }

    /// Until their originals are freed, the copies take at most half of what guests may use. On a disk
    /// that is full without them, they take half of what is left.
    fn get_max_chunk_bytes(&self) -> u32 {
        let (duplicated_bytes, space) = (self.reclaimer.get_duplicated_bytes(), self.get_space());
        let is_full = space.free_bytes + duplicated_bytes < space.reserve_bytes;
        let free_bytes = if is_full { self.get_importable_bytes() } else { space.free_bytes };
        let bytes = (free_bytes.min(MAX_DUPLICATED_WAL_COUNT * self.wal.get_capacity()))
            .saturating_sub(duplicated_bytes)
            .min(IMPORT_CHUNK_BYTES.into());
        (bytes - bytes % (MAX_ENTRY_BLOCKS * BLOCK_BYTES)) as u32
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
            match replica.resolve_blocks(
                &mut self.store.map,
                run.get_blocks(),
                View::Layer(run.version),
            ) {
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
        if self.get_max_chunk_bytes() == 0 {
            self.open_generation.request_write_back(self.now);
        }
        Ok(())
    }

    pub(super) fn free_sparse_files(&mut self) {
        let position = self.wal.get_durable_position();
        if !self.reclaimer.advance(position) {
            return;
        }
        let pacing =
            if self.is_space_short() { FreePacing::Unpaced } else { FreePacing::AllGuests };
        match self.io.get_free_step(pacing) {
            Ok(step) => match self.reclaimer.start_step(&mut self.store.state, position, step) {
                Some(request) => self.io.start(Purpose::Reclaim, request),
                None => self.store.space.request_measurement(),
            },
            Err(time) => time.into_iter().for_each(|time| self.start_timer(time)),
        }
    }
}
