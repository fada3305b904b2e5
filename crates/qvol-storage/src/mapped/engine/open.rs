//! What a start writes, once everything has been read and has decoded.

use std::{collections::BTreeMap, mem, ops::Range};

use qvol_core::BLOCK_BYTES;

use super::MappedEngine;
use crate::{
    DIRECTORY_VERSION, Disk, DiskError, EngineOptions, FileId, OpenError, Request, Response,
    blocking::{run_with_retries, write_durably},
    generation::{MAX_START_ATTEMPT_COUNT, RETRY_DELAY},
    import::Reclaimer,
    mapped::{
        allocator::group::get_stored_bytes,
        recovery::{Recovered, list_backed_bytes, list_missing_bytes, recover},
        run::Address,
    },
    mutation::build_damage_mutations,
    wal::{
        Ring,
        file::{check_wal_bytes, write_filler},
    },
};

/// Returns the requests that allocate `ranges` of `file`, if it has less space than they take. A copy
/// has holes where they were never written, and the file system would count those as free too.
fn list_hole_fills(
    disk: &mut impl Disk,
    file: FileId,
    mut ranges: Vec<Range<u64>>,
) -> Vec<Request> {
    let expected_bytes: u64 = ranges.iter().map(|bytes| bytes.end - bytes.start).sum();
    let result = disk.run_blocking(Request::MeasureFile { file });
    ranges.retain(|_| matches!(result, Ok(Response::Length(bytes)) if bytes < expected_bytes));
    let build_request = |bytes| Request::Preallocate { file, bytes, keeps_length: false };
    ranges.into_iter().map(build_request).collect()
}

impl<D: Disk> MappedEngine<D> {
    /// Opens `disk`, initializing it if it is empty. This blocks.
    pub fn open(mut disk: D, mut options: EngineOptions) -> Result<Self, OpenError> {
        options.wal_bytes = check_wal_bytes(options.wal_bytes)?;
        let Recovered { store, wal, defective_ranges, checkpoint, holds, file_lengths } =
            recover(&mut disk, options)?;
        let ring = Ring { capacity: wal.get_capacity(), salt: wal.get_salt() };
        let mut engine = Self::new(disk, options, store, wal);
        engine.store.state.load_tails(&mut engine.io.disk, engine.placer.get_arena_mut())?;
        engine.reserve_replayed_space(holds);

        // First, because a full file system has no other space for the new files.
        if file_lengths.contains_key(&FileId::Reserve) {
            run_with_retries(&mut engine.io.disk, || Request::Remove { file: FileId::Reserve })?;
        }
        engine.io.disk.record_format(DIRECTORY_VERSION)?;
        engine.reclaimer = Reclaimer::new(file_lengths.keys().copied());
        // The damage is stored first, because what follows could remove its evidence.
        let mutations = build_damage_mutations(mem::take(&mut engine.store.defects));
        if let Some(checkpoint) = checkpoint {
            let next_copy = checkpoint.store(&mut engine.io.disk, &mutations)?;
            let lengths = (0..2).filter_map(|copy| file_lengths.get(&FileId::Checkpoint(copy)));
            let file_bytes = lengths.copied().fold(0, u64::max);
            engine.checkpointer.resume(checkpoint.get_header().number, next_copy, file_bytes);
        }
        mutations.into_iter().for_each(|mutation| engine.store.state.apply(mutation, 0));
        engine.damage_events.extend(engine.store.state.report_damage());
        engine.repair_files(&file_lengths)?;
        match defective_ranges {
            None => engine.recreate_wal(ring)?,
            Some(ranges) => {
                if let Err(error) = write_filler(&mut engine.io.disk, ring, ranges) {
                    tracing::warn!(%error, "cannot rewrite damaged free space of the WAL");
                }
                if engine.wal.appended_weight > 0 || engine.reclaimer.has_files() {
                    engine.close_generation();
                }
            }
        }
        engine.store.space.request_measurement();
        engine.run_until_idle(false);
        Ok(engine)
    }

    fn reserve_replayed_space(&mut self, holds: Vec<Range<Address>>) {
        holds.into_iter().for_each(|addresses| self.placer.reserve_addresses(addresses));
        let replicas = self.store.state.replicas.values();
        let block_count = replicas.map(|replica| replica.count_unplaced_blocks()).sum();
        self.placer.claim_blocks(&mut self.store, block_count);
    }

    /// Gives the files exactly the space that the checkpoint expects.
    fn repair_files(&mut self, file_lengths: &BTreeMap<FileId, u64>) -> Result<(), DiskError> {
        let disk = &mut self.io.disk;
        for (file, bytes) in list_missing_bytes(self.store.space.get_region_count(), file_lengths) {
            run_with_retries(disk, || Request::Preallocate {
                file,
                bytes: bytes.clone(),
                keeps_length: false,
            })?;
        }
        let allocator = &self.store.allocator;
        let space_bytes = get_stored_bytes(0..allocator.get_group_count());
        let mut requests = list_hole_fills(disk, FileId::Space, vec![space_bytes]);
        for (&file, &length) in file_lengths {
            let FileId::Data(index) = file else { continue };
            let backed_bytes = list_backed_bytes(allocator, index);
            // A crash while the file grew or shrank may have left these allocated.
            let ranges = Vec::from_iter(backed_bytes.gaps(&(0..length)));
            requests.extend((!ranges.is_empty()).then_some(Request::Punch { file, ranges }));
            requests.extend(list_hole_fills(disk, file, backed_bytes.into_iter().collect()));
        }
        // A checkpoint then needs no space on a file system that another program has filled.
        let bytes = 0..self.store.space.get_checkpoint_block_count() * BLOCK_BYTES;
        let reservations = [0, 1].map(FileId::Checkpoint).map(|file| Request::Preallocate {
            file,
            bytes: bytes.clone(),
            keeps_length: true,
        });
        for request in requests.into_iter().chain(reservations) {
            if let Err(error) = disk.run_blocking(request) {
                tracing::warn!(%error, "cannot adjust the space of the data directory's files");
            }
        }
        Ok(())
    }

    /// Moves the WAL's content to the other files, and fills its file anew. The file itself stays,
    /// because its identity shows whether the directory was copied.
    ///
    /// A restart uses the old WAL until the first checkpoint, and none until the second.
    fn recreate_wal(&mut self, ring: Ring) -> Result<(), OpenError> {
        // The data files must not take the space of a WAL that grows.
        let (file, length) = (FileId::Wal, ring.capacity);
        _ = self.io.disk.run_blocking(Request::Preallocate {
            file,
            bytes: 0..length,
            keeps_length: true,
        });
        self.checkpointer.abandon_wal();
        self.write_checkpoint_blocking()?;
        let frame = self.checkpointer.adopt_wal(&self.wal, &mut self.store.io_arena);

        write_filler(&mut self.io.disk, ring, std::iter::once(0..length))?;
        run_with_retries(&mut self.io.disk, || Request::Truncate { file, length })?;
        for copy in 0..2 {
            write_durably(&mut self.io.disk, FileId::Checkpoint(copy), 0, &frame)?;
        }
        Ok(())
    }

    /// Writes back the replayed changes and writes their checkpoint, with no write to the WAL.
    fn write_checkpoint_blocking(&mut self) -> Result<(), OpenError> {
        self.close_generation();
        for _ in 0..MAX_START_ATTEMPT_COUNT {
            self.run_until_idle(true);
            if !self.checkpointer.has_closed_generation() {
                return Ok(());
            }
            self.io.disk.run_blocking(Request::Sleep { duration: RETRY_DELAY })?;
            self.now += RETRY_DELAY;
        }
        Err(OpenError::WriteBackFailed)
    }

    /// Supplies the allocator, and with `writes_checkpoint` runs the checkpoint, until neither has
    /// a request.
    fn run_until_idle(&mut self, writes_checkpoint: bool) {
        loop {
            self.advance_space();
            if writes_checkpoint {
                self.advance_checkpoint();
            }
            self.start_requests();
            if self.io.get_request_count() == 0 {
                return;
            }
            self.io.wait_for_completion();
            self.handle_completions();
        }
    }
}
