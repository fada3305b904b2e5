//! Opening a disk: load the checkpoint, replay the WAL into overlays, and find damage.

use std::collections::BTreeMap;

use bytes::Bytes;
use qvol_core::{BLOCK_BYTES, BLOCK_SIZE, ReplicaId, StorageEvent};

use super::{Engine, EngineOptions, MIN_WAL_BYTES, checkpoint::CheckpointHeader, query::take_data};
use crate::{
    Buffer, Disk, DiskError, FileId, OpenError, Request, Response, Side,
    frame::{Frame, has_damaged_payload, peek_salt},
    replay::{self, WalImage, damage_all_replicas, damage_replica},
    state::State,
    wal::Wal,
};

/// The length of each file in bytes.
type FileLengths = BTreeMap<FileId, u64>;

struct Checkpoint {
    copy: u8,
    salt: u64,
    frame: Frame<CheckpointHeader>,
}

impl<D: Disk> Engine<D> {
    /// Opens `disk`, initializing it if it is empty. This is the only method that blocks.
    pub fn open(mut disk: D, mut options: EngineOptions) -> Result<Self, OpenError> {
        if options.wal_bytes < MIN_WAL_BYTES {
            return Err(OpenError::WalTooSmall(options.wal_bytes));
        }
        options.wal_bytes -= options.wal_bytes % BLOCK_BYTES;
        let files: FileLengths = disk.list_files()?.into_iter().collect();
        let copies =
            [read_checkpoint(&mut disk, &files, 0)?, read_checkpoint(&mut disk, &files, 1)?];
        let mut checkpoints: Vec<_> = copies.into_iter().flatten().collect();
        checkpoints.sort_by_key(|checkpoint| checkpoint.frame.header.number);
        let has_two_copies = matches!(&checkpoints[..], [a, b] if a.frame.header == b.frame.header);

        let mut state = State::default();
        let (header, salt, copy) = if let Some(Checkpoint { copy, salt, frame }) = checkpoints.pop()
        {
            frame.mutations.into_iter().for_each(|mutation| state.apply(mutation, 0));
            (frame.header, salt, copy)
        } else {
            for replica in files.keys().filter_map(|file| file.get_replica()) {
                damage_replica(&mut state, replica, "both copies of the checkpoint are unreadable");
            }
            (CheckpointHeader::default(), disk.generate_salt()?, 1)
        };
        let mut wal = Wal::new(header.wal_bytes, salt, header.wal_point);
        let has_wal = header.wal_bytes > 0 && replay_wal(&mut disk, &files, &mut state, &mut wal)?;

        let mut engine = Self::new(disk, options, state, wal);
        engine.checkpointer.number = header.number;
        engine.checkpointer.next_copy = copy ^ 1;
        while engine.state.pop_deleted_replica(u64::MAX).is_some() {}
        engine.reclaimer.replicas.extend(engine.state.list_replicas());
        engine.report_replayed_damage();
        let defects = engine.check_replica_files(&files);
        engine.load_tails()?;
        if !has_wal || header.wal_bytes != options.wal_bytes {
            engine.recreate_wal(has_wal, files.get(&FileId::Wal).copied().unwrap_or(0))?;
        } else if !has_two_copies || engine.wal.appended_weight > 0 {
            engine.close_generation();
        }
        engine.initialize_space(files.get(&FileId::Ballast).copied().unwrap_or(0));
        defects.into_iter().for_each(|(replica, reason)| engine.damage_replica(replica, reason));
        Ok(engine)
    }

    fn report_replayed_damage(&mut self) {
        for (&replica, state) in &self.state.replicas {
            if let Some(reason) = state.damage.clone() {
                tracing::error!(%replica, reason, "replica is damaged");
                self.events.push_back(StorageEvent::ReplicaDamaged { replica, reason });
            }
        }
    }

    /// Removes the files of unknown replicas, and returns the replicas that lack a file.
    fn check_replica_files(&mut self, files: &FileLengths) -> Vec<(ReplicaId, String)> {
        for &file in files.keys() {
            if file.get_replica().is_some_and(|id| !self.state.replicas.contains_key(&id)) {
                self.orphaned_files.push(file);
            }
        }
        let mut defects = Vec::new();
        for (&id, replica) in &mut self.state.replicas {
            let needs_table = (replica.summary.extents.values())
                .any(|extent| extent.stored_pages != extent.salvaged_pages);
            let mut required_files = Vec::from_iter(needs_table.then_some(FileId::Table(id)));
            for side in Side::BOTH {
                let file = FileId::Blocks(id, side);
                replica.may_have_block_file[side as usize] = files.contains_key(&file);
                required_files
                    .extend(replica.summary.has_block_file[side as usize].then_some(file));
            }
            let missing_file = required_files.into_iter().find(|file| !files.contains_key(file));
            defects.extend(missing_file.map(|file| (id, format!("{file} is missing"))));
        }
        defects
    }

    /// Gives each tail entry its own copy of its data, reading what bypassed the WAL. An entry with
    /// a bad block gets none: once it is committed, its blocks are read and verified one by one.
    fn load_tails(&mut self) -> Result<(), DiskError> {
        for (&id, replica) in &mut self.state.replicas {
            for (index, (_, change)) in &mut replica.tail {
                let offset = change.first_block.saturating_mul(BLOCK_BYTES);
                let Some(payload) = change.get_payload_mut() else { continue };
                let Some(side) = payload.side else {
                    payload.bytes = self.write_arena.copy(&payload.bytes).freeze();
                    continue;
                };
                let (file, buffer) =
                    (FileId::Blocks(id, side), self.write_arena.allocate(payload.get_length()));
                let result = self.io.disk.run_blocking(Request::Read { file, offset, buffer });
                if let Err(error @ (DiskError::NoSpace | DiskError::Exhausted(_))) = result {
                    return Err(error);
                }
                payload.bytes = take_data(result, payload.checksums.len()).freeze();
                if !payload.is_intact() {
                    tracing::error!(index, %file, "the data of a tail entry is unreadable");
                    payload.bytes = Bytes::new();
                }
            }
        }
        Ok(())
    }

    /// Creates the WAL at the configured size. A usable WAL is kept if that is not possible now.
    fn recreate_wal(&mut self, is_usable: bool, old_bytes: u64) -> Result<(), OpenError> {
        let wal_bytes = self.options.wal_bytes;
        // The WAL, the ballast file and the reserve.
        let required_bytes = 3 * wal_bytes;
        let free_bytes = match self.io.disk.run_blocking(Request::MeasureSpace)? {
            Response::Space { free_bytes, .. } => free_bytes + old_bytes,
            _ => 0,
        };
        let mut overlays = self.state.replicas.values().flat_map(|replica| &replica.overlays);
        let has_unswept_changes = overlays.any(|(_, overlay)| overlay.get_change_count() > 0);
        if is_usable && (has_unswept_changes || free_bytes < required_bytes) {
            tracing::warn!(old_bytes, wal_bytes, "the WAL keeps its size until a later start");
            self.close_generation();
            return Ok(());
        }
        if free_bytes < required_bytes {
            return Err(OpenError::NotEnoughSpace { free_bytes, required_bytes });
        }
        let (sequence, position) = self.wal.close_batch();
        let point = self.wal.get_point(sequence, position);
        let snapshot = self.state.take_snapshot();
        for checkpointed_wal_bytes in [0, wal_bytes] {
            if checkpointed_wal_bytes > 0 {
                write_empty_wal(&mut self.io.disk, wal_bytes)?;
            }
            let frame = self.encode_checkpoint(snapshot.clone(), checkpointed_wal_bytes, point);
            for _ in 0..2 {
                self.io.disk.run_blocking(self.build_checkpoint_write(frame.clone()))?;
                self.checkpointer.next_copy ^= 1;
            }
        }
        self.wal = Wal::new(wal_bytes, self.wal.get_salt(), point);
        Ok(())
    }
}

/// Syncs the file first: after a crash of the process alone, what can be read may not be durable.
fn read_durably(disk: &mut impl Disk, file: FileId, length: u64) -> Result<Bytes, DiskError> {
    disk.run_blocking(Request::Sync { file })?;
    let buffer = Buffer::new((length as usize).next_multiple_of(BLOCK_SIZE));
    let response = disk.run_blocking(Request::Read { file, offset: 0, buffer })?;
    Ok(take_data(Ok(response), 0).freeze())
}

/// Like [`read_durably`], through one small buffer.
fn read_wal(disk: &mut impl Disk, wal: &Wal) -> Result<Bytes, DiskError> {
    let (file, capacity) = (FileId::Wal, wal.get_capacity());
    disk.run_blocking(Request::Sync { file })?;
    let step = (capacity / 16).next_multiple_of(BLOCK_BYTES).min(4 << 20);
    let (mut image, mut window) = (WalImage::new(wal), Buffer::new(step as usize));
    for offset in (0..capacity).step_by(step as usize) {
        let buffer = window.split_to(step.min(capacity - offset) as usize);
        window = take_data(Ok(disk.run_blocking(Request::Read { file, offset, buffer })?), 0);
        image.append(&window);
    }
    Ok(image.freeze())
}

/// Returns `None` for a missing or damaged copy. A lack of resources is an error, not damage.
fn read_checkpoint(
    disk: &mut impl Disk,
    files: &FileLengths,
    copy: u8,
) -> Result<Option<Checkpoint>, DiskError> {
    let file = FileId::Checkpoint(copy);
    let bytes = match files.get(&file).map(|&length| read_durably(disk, file, length)) {
        None | Some(Err(DiskError::Failed(_))) => return Ok(None),
        Some(result) => result?,
    };
    let frame =
        Frame::decode(&bytes).filter(|frame| !frame.mutations.iter().any(has_damaged_payload));
    Ok(frame.zip(peek_salt(&bytes)).map(|(frame, salt)| Checkpoint { copy, salt, frame }))
}

/// Returns false if the WAL is unusable and has to be recreated.
fn replay_wal(
    disk: &mut impl Disk,
    files: &FileLengths,
    state: &mut State,
    wal: &mut Wal,
) -> Result<bool, DiskError> {
    let result = if files.get(&FileId::Wal).is_some_and(|&length| length >= wal.get_capacity()) {
        read_wal(disk, wal)
    } else {
        Err(DiskError::Failed("the WAL is missing or truncated".into()))
    };
    let bytes = match result {
        Ok(bytes) => bytes,
        Err(DiskError::Failed(reason)) => {
            damage_all_replicas(state, &reason);
            return Ok(false);
        }
        Err(error) => return Err(error),
    };
    // A frame that is left after a torn one would count again once the gap is filled.
    for offset in replay::replay_frames(&bytes, state, wal) {
        let buffers = vec![Buffer::new(BLOCK_SIZE).freeze()];
        disk.run_blocking(Request::Write { file: FileId::Wal, offset, buffers, is_durable: true })?;
    }
    Ok(true)
}

/// Writes every block, so that a later durable write changes no file system metadata.
fn write_empty_wal(disk: &mut impl Disk, wal_bytes: u64) -> Result<(), DiskError> {
    /// Other users of the disk wait behind each write. See `journal/stall-tails.md`.
    const MAX_WRITE_BYTES: u64 = 256 << 10;
    let file = FileId::Wal;
    let step = (wal_bytes / 16).next_multiple_of(BLOCK_BYTES).min(MAX_WRITE_BYTES);
    disk.run_blocking(Request::Remove { file })?;
    let zeroes = Buffer::new(step as usize).freeze();
    for offset in (0..wal_bytes).step_by(step as usize) {
        let buffers = vec![zeroes.slice(..step.min(wal_bytes - offset) as usize)];
        disk.run_blocking(Request::Write { file, offset, buffers, is_durable: false })?;
    }
    disk.run_blocking(Request::Sync { file }).map(drop)
}
