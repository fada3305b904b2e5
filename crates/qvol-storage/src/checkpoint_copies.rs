//! Chooses between the two copies of the checkpoint at a start, and makes them equal.

use std::{collections::BTreeMap, mem};

use qvol_core::BLOCK_SIZE;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::{
    Buffer, CHECKPOINT_VERSION, Disk, DiskError, FileId, OpenError,
    blocking::{read_sectors, sync_file, write_durably},
    buffer::Arena,
    frame::{DecodeError, Frame, VerifiedFrame},
    import::{
        format_1,
        legacy_checkpoints::{collect_entries, invalidate_differences, read_wal_entries},
    },
    mutation::{Mutation, Payload},
    replica_log::ReplicaState,
    state::State,
    wal::{Ring, WalPoint},
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CheckpointHeader {
    /// Of two valid copies, the one with the higher number counts.
    pub number: u64,
    /// Zero while the WAL is being created.
    pub wal_bytes: u64,
    /// Where replay starts.
    pub wal_point: WalPoint,
}

/// What a copy's payloads are known to be. A later variant outranks an earlier.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum PayloadState {
    TornOrDamaged,
    /// They match their CRC32Cs, as those of another checkpoint can. The format has no hash of them.
    Unverified,
    Whole,
}

/// The copy of the checkpoint that a start uses.
pub struct StoredCheckpoint {
    pub format_version: u32,
    pub salt: u64,
    copy: u8,
    frame: Frame<CheckpointHeader>,
    bytes: Buffer,
    payload_state: PayloadState,
    /// Those of `frame`, which [`Self::take_state`] empties.
    payloads: Vec<Payload>,
    has_equal_copy: bool,
}

impl StoredCheckpoint {
    /// Returns `None` if both copies are missing or damaged. If there is no valid copy and one is
    /// unreadable, that is an error: it may be intact, and all replicas and records depend on it.
    pub fn read(
        disk: &mut impl Disk,
        files: &BTreeMap<FileId, u64>,
    ) -> Result<Option<Self>, OpenError> {
        let (mut copies, mut read_error) = (Vec::new(), None);
        for copy in 0..2 {
            let Some(&length) = files.get(&FileId::Checkpoint(copy)) else { continue };
            match Self::read_copy(disk, copy, length) {
                Err(error @ OpenError::Disk(DiskError::Failed(_))) => read_error = Some(error),
                result => copies.extend(result?),
            }
        }
        // If the numbers differ, the WAL still reaches back to the lower one, and data in the
        // higher one may be torn.
        copies.sort_by_key(|Self { frame, payload_state, .. }| match *payload_state {
            state @ PayloadState::Whole => (state, frame.header.number),
            state => (state, u64::MAX - frame.header.number),
        });
        let Some(mut checkpoint) = copies.pop() else { return read_error.map_or(Ok(None), Err) };
        if let Some(other) = copies.pop_if(|it| it.payload_state == checkpoint.payload_state) {
            checkpoint.has_equal_copy = other.get_frame_bytes() == checkpoint.get_frame_bytes();
            if other.payload_state == PayloadState::Unverified {
                checkpoint = checkpoint.choose_unverified(other, disk)?;
            }
        }
        checkpoint.payloads = checkpoint.frame.list_embedded_payloads().cloned().collect();
        Ok(Some(checkpoint))
    }

    fn read_copy(disk: &mut impl Disk, copy: u8, length: u64) -> Result<Option<Self>, OpenError> {
        let file = FileId::Checkpoint(copy);
        // After a crash of the process alone, what can be read may not be durable.
        sync_file(disk, file)?;
        let buffer = Buffer::new(length as usize / BLOCK_SIZE * BLOCK_SIZE);
        let (bytes, unreadable_ranges) = read_sectors(disk, file, 0, buffer)?;
        let Some(verified) = VerifiedFrame::new(&bytes, BLOCK_SIZE) else {
            return match unreadable_ranges.is_empty() {
                true => Ok(None),
                false => Err(DiskError::Failed(format!("{file} is unreadable")).into()),
            };
        };
        let (frame, payload_state) =
            decode_copy(&verified, &unreadable_ranges).map_err(|error| error.for_file(file))?;
        Ok(Some(Self {
            format_version: verified.format_version,
            salt: verified.salt,
            copy,
            frame,
            bytes,
            payload_state,
            payloads: Vec::new(),
            has_equal_copy: false,
        }))
    }

    /// Returns this copy if the WAL shows that `newer`, which may also have the same number, is torn.
    /// Otherwise returns `newer`, without the data that only the two copies have and that differs.
    fn choose_unverified(self, mut newer: Self, disk: &mut impl Disk) -> Result<Self, OpenError> {
        if self.has_equal_copy {
            return Ok(self);
        }
        let CheckpointHeader { wal_bytes, wal_point, .. } = self.frame.header;
        let ring = Ring { capacity: wal_bytes, salt: self.salt };
        let wal_entries = read_wal_entries(disk, ring, wal_point, self.format_version)?;
        let mut own_entries = collect_entries(&self.frame.mutations);
        own_entries.retain(|id, _| !wal_entries.contains_key(id));
        let has_other_copy =
            |(id, bytes)| wal_entries.get(&id) == Some(&bytes) || own_entries.contains_key(&id);
        if !collect_entries(&newer.frame.mutations).into_iter().all(has_other_copy) {
            return Ok(self);
        }
        invalidate_differences(&mut newer.frame.mutations, &own_entries);
        Ok(newer)
    }

    fn get_frame_bytes(&self) -> &[u8] {
        &self.bytes[..self.frame.length.min(self.bytes.len())]
    }

    pub fn get_header(&self) -> CheckpointHeader {
        self.frame.header
    }

    /// Returns `None` for a checkpoint of the sparse layout.
    pub fn get_layout(&self) -> Option<&[u8]> {
        self.frame.mutations.iter().find_map(|mutation| match mutation {
            Mutation::RestoreLayout(bytes) => Some(&bytes[..]),
            _ => None,
        })
    }

    pub fn take_state<R: ReplicaState>(&mut self) -> State<R> {
        let mut state = State::default();
        mem::take(&mut self.frame.mutations)
            .into_iter()
            .for_each(|mutation| state.apply(mutation, 0));
        state
    }

    /// Makes both copies hold this checkpoint and `mutations`, so that either can be lost. Returns
    /// the copy to write next.
    pub fn store(&self, disk: &mut impl Disk, mutations: &[Mutation]) -> Result<u8, DiskError> {
        let other_copy = self.copy ^ 1;
        if self.has_equal_copy && mutations.is_empty() {
            return Ok(other_copy);
        }
        let verified = VerifiedFrame::new(&self.bytes, BLOCK_SIZE).expect("it was verified before");
        let mut buffers = vec![verified.append_mutations(mutations)];
        buffers.extend(self.payloads.iter().map(|payload| payload.bytes.clone()));
        let mut write_copy = |copy| write_durably(disk, FileId::Checkpoint(copy), 0, &buffers);
        if !mutations.is_empty() || self.payloads.iter().any(|payload| payload.is_damaged) {
            write_copy(other_copy)?;
            write_copy(self.copy)?;
        } else if let Err(error) = write_copy(other_copy) {
            tracing::warn!(%error, "the checkpoint has only one copy until the next is written");
        }
        Ok(other_copy)
    }
}

/// Decodes a checkpoint of any released version.
fn decode_copy(
    verified: &VerifiedFrame,
    unreadable_ranges: &RangeSet<usize>,
) -> Result<(Frame<CheckpointHeader>, PayloadState), DecodeError> {
    let (version, arena) = (verified.format_version, &mut Arena::new(0));
    let (frame, payload_hash) = match version {
        format_1::VERSION => {
            let convert = |header: format_1::CheckpointHeader| CheckpointHeader {
                number: header.number,
                wal_bytes: header.wal_bytes,
                wal_point: header.get_wal_point(),
            };
            (verified.decode(version, unreadable_ranges, arena)?.map_header(convert), None)
        }
        2 | 3 => (verified.decode(version, unreadable_ranges, arena)?, None),
        4 | 5 | CHECKPOINT_VERSION => {
            let frame: Frame<(CheckpointHeader, u64)> =
                verified.decode(version, unreadable_ranges, arena)?;
            let (header, payload_hash) = frame.header;
            (frame.map_header(|_| header), Some(payload_hash))
        }
        _ => return Err(DecodeError::Version(version)),
    };
    let state = match payload_hash {
        Some(hash) if hash == frame.hash_payloads(verified.salt) => PayloadState::Whole,
        None if frame.list_embedded_payloads().next().is_none() => PayloadState::Whole,
        None if !frame.has_damaged_payload() => PayloadState::Unverified,
        _ => PayloadState::TornOrDamaged,
    };
    Ok((frame, state))
}
