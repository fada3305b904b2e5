//! Chooses between the two copies of the checkpoint at a start, and makes them equal.

use std::{collections::BTreeMap, mem};

use qvol_core::BLOCK_SIZE;
use serde::{Deserialize, Serialize};

use crate::{
    Buffer, Disk, DiskError, FORMAT_VERSION, FileId, OpenError,
    blocking::{read_sectors, sync_file, write_durably},
    buffer::Arena,
    format_1,
    frame::{Frame, VerifiedFrame},
    mutation::Mutation,
    replica_log::ReplicaState,
    state::State,
    wal::WalPoint,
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

/// The copy of the checkpoint that a start uses.
pub struct StoredCheckpoint {
    pub format_version: u32,
    pub salt: u64,
    copy: u8,
    frame: Frame<CheckpointHeader>,
    bytes: Buffer,
    has_equal_copy: bool,
}

impl StoredCheckpoint {
    /// Returns `None` if both copies are missing or damaged.
    pub fn read(
        disk: &mut impl Disk,
        files: &BTreeMap<FileId, u64>,
        expected_version: u32,
    ) -> Result<Option<Self>, OpenError> {
        let mut copies = Vec::new();
        for copy in 0..2 {
            if let Some(&length) = files.get(&FileId::Checkpoint(copy)) {
                copies.extend(Self::read_copy(disk, copy, length, expected_version)?);
            }
        }
        // If the numbers differ, the WAL still reaches back to the lower one, and data in the
        // higher one may be torn.
        copies.sort_by_key(|Self { frame, .. }| match frame.has_damaged_payload() {
            true => (false, u64::MAX - frame.header.number),
            false => (true, frame.header.number),
        });
        let Some(mut checkpoint) = copies.pop() else { return Ok(None) };
        checkpoint.has_equal_copy = copies
            .pop()
            .is_some_and(|other| other.get_frame_bytes() == checkpoint.get_frame_bytes());
        Ok(Some(checkpoint))
    }

    fn read_copy(
        disk: &mut impl Disk,
        copy: u8,
        length: u64,
        expected_version: u32,
    ) -> Result<Option<Self>, OpenError> {
        let file = FileId::Checkpoint(copy);
        // After a crash of the process alone, what can be read may not be durable.
        match sync_file(disk, file) {
            Err(DiskError::Failed(_)) => return Ok(None),
            result => result?,
        }
        let buffer = Buffer::new((length as usize).next_multiple_of(BLOCK_SIZE));
        let (bytes, _) = read_sectors(disk, file, 0, buffer)?;
        let Some(verified) = VerifiedFrame::new(&bytes, BLOCK_SIZE) else { return Ok(None) };
        let (format_version, salt) = (verified.format_version, verified.salt);
        let arena = &mut Arena::new(0);
        let frame = if format_version == format_1::VERSION && expected_version == FORMAT_VERSION {
            verified.decode(format_1::VERSION, arena).map(|frame| {
                frame.map_header(|header: format_1::CheckpointHeader| CheckpointHeader {
                    number: header.number,
                    wal_bytes: header.wal_bytes,
                    wal_point: header.get_wal_point(),
                })
            })
        } else {
            verified.decode(expected_version, arena)
        };
        let frame = frame.map_err(|error| error.for_file(file))?;
        Ok(Some(Self { format_version, salt, copy, frame, bytes, has_equal_copy: false }))
    }

    fn get_frame_bytes(&self) -> &[u8] {
        &self.bytes[..self.frame.length.min(self.bytes.len())]
    }

    pub fn get_header(&self) -> CheckpointHeader {
        self.frame.header
    }

    /// Returns the part that only the mapped layout has.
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
        let buffers = [verified.append_mutations(self.frame.length, mutations)];
        let mut write_copy = |copy| write_durably(disk, FileId::Checkpoint(copy), 0, &buffers);
        if !mutations.is_empty() {
            write_copy(other_copy)?;
            write_copy(self.copy)?;
        } else if let Err(error) = write_copy(other_copy) {
            tracing::warn!(%error, "the checkpoint has only one copy until the next is written");
        }
        Ok(other_copy)
    }
}
