//! Opening a disk: load the checkpoint, replay the WAL into overlays, and find damage.

use std::collections::BTreeMap;

use qvol_core::ReplicaId;
use rangemap::RangeSet;

use super::{
    Engine, EngineOptions,
    file_check::{adopt_file_lengths, find_file_defects},
};
use crate::{
    DIRECTORY_VERSION, Disk, DiskError, FORMAT_VERSION, FileId, OpenError, Request,
    blocking::{run_with_retries, write_durably},
    checkpoint_copies::{CheckpointHeader, StoredCheckpoint},
    format_1,
    generation::{MAX_START_ATTEMPT_COUNT, RETRY_DELAY},
    mutation::build_damage_mutations,
    replica::Replica,
    state::State,
    wal::{
        Ring,
        file::{OldWal, check_wal_bytes, prepare_replay, replay_wal, write_filler},
        replay::Replay,
    },
};

/// The length of each file in bytes.
pub type FileLengths = BTreeMap<FileId, u64>;

impl<D: Disk> Engine<D> {
    /// Opens `disk`, initializing it if it is empty. This is the only method that blocks.
    pub fn open(mut disk: D, mut options: EngineOptions) -> Result<Self, OpenError> {
        options.wal_bytes = check_wal_bytes(options.wal_bytes)?;
        let files: FileLengths = disk.list_files()?.into_iter().collect();
        let get_length = |file| files.get(&file).copied().unwrap_or(0);
        let mut checkpoint = StoredCheckpoint::read(&mut disk, &files, FORMAT_VERSION)?;
        let (state, header, salt, format_version) = match &mut checkpoint {
            Some(stored) => {
                (stored.take_state(), stored.get_header(), stored.salt, stored.format_version)
            }
            None => {
                let mut state = State::default();
                for replica in files.keys().filter_map(|file| file.get_replica()) {
                    state.damage_replica(replica, "both copies of the checkpoint are unreadable");
                }
                (state, CheckpointHeader::default(), disk.generate_salt()?, FORMAT_VERSION)
            }
        };
        let ring = Ring { capacity: header.wal_bytes, salt };
        let mut replay = Replay::new(state, ring.capacity, header.wal_point);
        let mut defective_ranges = RangeSet::new();
        if prepare_replay(&mut disk, ring, get_length(FileId::Wal), &mut replay)? {
            if format_version == format_1::VERSION {
                replay_unstamped_wal(&mut disk, ring, &mut replay)?;
            } else {
                defective_ranges = replay_wal(&mut disk, ring, &mut replay)?;
            }
        }
        let replayed = replay.finish();
        let old_wal = OldWal {
            ring,
            file_length: get_length(FileId::Wal),
            checkpointed: header.wal_point,
            is_current_format: format_version != format_1::VERSION,
            has_dirty_changes: replayed.state.has_dirty_changes(),
        };
        let (wal, keeps_wal) = old_wal.resume(&mut disk, &replayed, options.wal_bytes)?;

        let mut engine = Self::new(disk, options, replayed.state, wal);
        engine.checkpointer.number = header.number;
        engine.checkpointer.has_unrecorded_writes = engine.state.has_dirty_changes();
        while engine.state.pop_deleted_replica(u64::MAX).is_some() {}
        engine.reclaimer.replicas.extend(engine.state.list_replicas());
        engine.assign_files(&files);
        let defects = find_file_defects(&mut engine.io.disk, &engine.state, &files)?;
        if format_version == format_1::VERSION {
            adopt_file_lengths(&mut engine.io.disk, &mut engine.state, &files)?;
        }
        engine.state.load_tails(&mut engine.io.disk, &mut engine.write_arena)?;

        // Everything has decoded. Nothing was written before this point.
        engine.io.disk.record_format(DIRECTORY_VERSION)?;
        engine.initialize_space(get_length(FileId::Reserve));
        engine.record_defects(checkpoint, defects)?;
        engine.events.extend(engine.state.report_damage());
        if keeps_wal {
            if let Err(error) = write_filler(&mut engine.io.disk, ring, defective_ranges) {
                tracing::warn!(%error, "cannot rewrite damaged free space of the WAL");
            }
            if engine.wal.appended_weight > 0 {
                engine.close_generation();
            }
        } else {
            engine.recreate_wal()?;
        }
        Ok(engine)
    }

    /// Stores `defects` in the checkpoint at once, because a write-back could overwrite their evidence.
    fn record_defects(
        &mut self,
        checkpoint: Option<StoredCheckpoint>,
        defects: Vec<(ReplicaId, String)>,
    ) -> Result<(), DiskError> {
        let mutations = build_damage_mutations(defects);
        if let Some(checkpoint) = checkpoint {
            self.checkpointer.next_copy =
                self.write_with_reserve_file(|disk| checkpoint.store(disk, &mutations))?;
        }
        mutations.into_iter().for_each(|mutation| self.state.apply(mutation, 0));
        Ok(())
    }

    /// Notes which block files exist, and which files belong to no replica.
    fn assign_files(&mut self, files: &FileLengths) {
        for &file in files.keys() {
            match (file, file.get_replica().map(|id| self.state.replicas.get_mut(&id))) {
                (_, Some(None)) => self.reclaimer.add_orphaned_file(file),
                (FileId::Blocks(_, side), Some(Some(replica))) => {
                    replica.may_have_block_file[side as usize] = true
                }
                _ => {}
            }
        }
    }

    /// Moves the WAL's content to the other files, and fills its file anew. The file itself stays,
    /// because its identity shows whether the directory was copied.
    ///
    /// A restart uses the old WAL until the first checkpoint, and none until the second.
    fn recreate_wal(&mut self) -> Result<(), OpenError> {
        let ring = Ring { capacity: self.wal.get_capacity(), salt: self.wal.get_salt() };
        let (sequence, position) = self.wal.close_batch();
        let point = self.wal.get_point(sequence, position);
        self.checkpointer.is_abandoning_wal = true;
        self.write_checkpoint_blocking()?;
        self.checkpointer.is_abandoning_wal = false;

        self.write_with_reserve_file(|disk| {
            write_filler(disk, ring, std::iter::once(0..ring.capacity))
        })?;
        let (file, length) = (FileId::Wal, ring.capacity);
        run_with_retries(&mut self.io.disk, || Request::Truncate { file, length })?;
        let state_image = self.state.take_state_image();
        let frame = self.encode_checkpoint(state_image, ring.capacity, point);
        for copy in 0..2 {
            self.write_with_reserve_file(|disk| {
                write_durably(disk, FileId::Checkpoint(copy), 0, &frame)
            })?;
        }
        self.measure_space_blocking();
        Ok(())
    }

    /// Write-backs the replayed changes and writes their checkpoint, with no write to the WAL.
    fn write_checkpoint_blocking(&mut self) -> Result<(), OpenError> {
        self.close_generation();
        for _ in 0..MAX_START_ATTEMPT_COUNT {
            loop {
                if self.checkpointer.has_closed_generation() {
                    self.advance_checkpoint();
                    self.advance_write_back();
                }
                if self.io.get_request_count() == 0 {
                    break;
                }
                self.io.wait_for_completion();
                self.handle_completions();
            }
            if !self.checkpointer.has_closed_generation() {
                return Ok(());
            }
            self.io.disk.run_blocking(Request::Sleep { duration: RETRY_DELAY })?;
            self.now += RETRY_DELAY;
        }
        Err(OpenError::WriteBackFailed)
    }
}

fn replay_unstamped_wal(
    disk: &mut impl Disk,
    ring: Ring,
    replay: &mut Replay<Replica>,
) -> Result<(), OpenError> {
    let (bytes, unreadable_ranges) = format_1::read_whole_ring(disk, ring)?;
    format_1::replay_ring(&bytes, &unreadable_ranges, ring, replay)
        .map_err(|error| error.for_file(FileId::Wal))?;
    let mut next_ranges = ring.list_batch_ranges(replay.get_head().offset).into_iter();
    if next_ranges.any(|range| unreadable_ranges.overlaps(&range)) {
        // Without stamps, nothing shows that the sectors were not part of the last batch.
        replay.record_final_loss("sectors of the WAL are unreadable");
    }
    Ok(())
}
