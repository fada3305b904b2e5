//! Finds the frames of a WAL, tells a torn write from damage, and applies them.

use std::collections::BTreeMap;

use bytes::Bytes;
use qvol_core::{BLOCK_SIZE, MAX_COUNTER, ReplicaId};

use crate::{
    Buffer,
    frame::{Frame, has_damaged_payload, peek_header, peek_salt},
    mutation::{Mutation, ReplicaMutation},
    state::State,
    wal::{BatchHeader, Wal},
};

/// Marks the replica as damaged, creating it if its creation was lost.
pub fn damage_replica(state: &mut State, replica: ReplicaId, reason: &str) {
    for mutation in [ReplicaMutation::Create, ReplicaMutation::MarkDamaged(reason.into())] {
        state.apply(Mutation::Replica(replica, mutation), 0);
    }
}

pub fn damage_all_replicas(state: &mut State, reason: &str) {
    state.list_replicas().into_iter().for_each(|replica| damage_replica(state, replica, reason));
}

/// Applies the WAL's content `bytes` to `state`, and advances `wal` from its checkpoint to the end.
/// Returns the file offsets of the frames that were discarded because a crash tore them or an
/// earlier one.
///
/// A defect is damage if a later frame says that the batch had been durable. Damage is found in
/// the same way at each start, until a checkpoint records it.
pub fn replay_frames(bytes: &Bytes, state: &mut State, wal: &mut Wal) -> Vec<u64> {
    let frames = find_frames(bytes, wal);
    let proven_sequence = frames.values().map(|frame| frame.header.durable_sequence).max();
    let (mut has_damage, mut has_unknown_loss) = (false, false);
    let mut discarded_offsets = Vec::new();
    for (sequence, Frame { header, mutations, length }) in frames {
        let expected_sequence = wal.get_durable_sequence();
        let has_bad_data = mutations.iter().any(has_damaged_payload);
        if sequence != expected_sequence || has_bad_data {
            // Once there is damage nothing is discarded, because that would erase its proof.
            has_damage |= Some(expected_sequence) < proven_sequence;
            if !has_damage {
                discarded_offsets.push(header.offset % wal.get_capacity());
                continue;
            }
        }
        let describe_loss = || format!("WAL batch {expected_sequence} is unreadable");
        if sequence == expected_sequence + 1 {
            for &replica in &header.previous_replicas {
                damage_replica(state, replica, &describe_loss());
            }
        } else if sequence != expected_sequence {
            has_unknown_loss = true;
            damage_all_replicas(state, &describe_loss());
        }
        let mut replicas: Vec<_> = mutations.iter().filter_map(Mutation::get_replica).collect();
        replicas.sort_unstable();
        replicas.dedup();
        for mutation in mutations {
            if let Mutation::Replica(replica, inner) = &mutation
                && ((has_bad_data && has_damaged_payload(&mutation))
                    || (has_unknown_loss
                        && *inner != ReplicaMutation::Create
                        && !state.replicas.contains_key(replica)))
            {
                damage_replica(state, *replica, &format!("WAL batch {sequence} is incomplete"));
                continue;
            }
            state.apply(mutation, header.position);
        }
        wal.skip_batch(&header, length as u64, replicas);
    }
    discarded_offsets
}

/// Collects the content of a WAL for [`replay_frames`], but leaves the frames that the checkpoint
/// covers zero. Those take no page faults, which would be most of a restart's time.
pub struct WalImage<'a> {
    wal: &'a Wal,
    bytes: Buffer,
    length: usize,
    section: Section,
}

/// What the last frame header says about the blocks after it.
#[derive(Clone, Copy, PartialEq)]
enum Section {
    Obsolete,
    /// Starts at this offset.
    Live(usize),
    /// A live frame is torn, or its data resembles a header, so its end is unknown.
    Unknown,
}

impl<'a> WalImage<'a> {
    pub fn new(wal: &'a Wal) -> Self {
        let bytes = Buffer::new(wal.get_capacity() as usize);
        Self { wal, bytes, length: 0, section: Section::Obsolete }
    }

    /// Takes the next blocks of the file.
    pub fn append(&mut self, blocks: &[u8]) {
        for block in blocks.chunks(BLOCK_SIZE) {
            if peek_salt(block) == Some(self.wal.get_salt()) {
                self.section = self.classify_header(peek_header(block));
            }
            if self.section != Section::Obsolete && block != [0; BLOCK_SIZE] {
                self.bytes[self.length..][..block.len()].copy_from_slice(block);
            }
            self.length += block.len();
        }
    }

    pub fn freeze(self) -> Bytes {
        self.bytes.freeze()
    }

    fn classify_header(&self, header: Option<BatchHeader>) -> Section {
        let Some(header) =
            header.filter(|header| header.offset % self.wal.get_capacity() == self.length as u64)
        else {
            return Section::Unknown;
        };
        let is_complete = |start: usize| {
            let bytes = Bytes::copy_from_slice(&self.bytes[start..self.length]);
            Frame::<BatchHeader>::decode(&bytes).is_some()
        };
        match self.section {
            _ if header.sequence >= self.wal.get_durable_sequence() => Section::Live(self.length),
            Section::Live(start) if is_complete(start) => Section::Obsolete,
            Section::Obsolete => Section::Obsolete,
            Section::Live(_) | Section::Unknown => Section::Unknown,
        }
    }
}

/// Returns by sequence every frame with intact metadata that the checkpoint does not cover.
fn find_frames(bytes: &Bytes, wal: &Wal) -> BTreeMap<u64, Frame<BatchHeader>> {
    (0..bytes.len())
        .step_by(BLOCK_SIZE)
        .filter(|&offset| peek_salt(&bytes[offset..]) == Some(wal.get_salt()))
        .filter_map(|offset| Some((offset, Frame::<BatchHeader>::decode(&bytes.slice(offset..))?)))
        .filter(|(offset, Frame { header, .. })| {
            header.offset % wal.get_capacity() == *offset as u64
                && header.sequence >= wal.get_durable_sequence()
                && header.sequence.max(header.offset).max(header.position) <= MAX_COUNTER
        })
        .map(|(_, frame)| (frame.header.sequence, frame))
        .collect()
}

#[cfg(test)]
mod tests;
