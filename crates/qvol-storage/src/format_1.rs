//! Reads what format version 1 stores differently. Its WAL has no stamps and no start ids.

use std::collections::BTreeMap;

use qvol_core::{BLOCK_SIZE, ReplicaId, WalPosition};
use serde::Deserialize;

use crate::{
    buffer::Arena,
    frame::{DecodeError, Frame, VerifiedFrame, peek_salt},
    replica::Replica,
    wal::{self, Ring, WalPoint, replay::Replay},
};

pub const VERSION: u32 = 1;

#[derive(Deserialize)]
pub struct CheckpointHeader {
    pub number: u64,
    pub wal_bytes: u64,
    sequence: u64,
    offset: u64,
    position: WalPosition,
}

impl CheckpointHeader {
    pub fn get_wal_point(&self) -> WalPoint {
        let Self { sequence, offset, position, .. } = *self;
        WalPoint { sequence, offset, position, start_id: 0 }
    }
}

#[derive(Deserialize)]
struct BatchHeader {
    sequence: u64,
    offset: u64,
    durable_sequence: u64,
    position: WalPosition,
    previous_replicas: Vec<ReplicaId>,
}

impl From<BatchHeader> for wal::BatchHeader {
    fn from(header: BatchHeader) -> Self {
        Self {
            sequence: header.sequence,
            offset: header.offset,
            durable_sequence: header.durable_sequence,
            position: header.position,
            previous_replicas: header.previous_replicas,
            start_id: 0,
            previous_start_id: 0,
        }
    }
}

/// Replays the ring's content `bytes`. A defect is damage only if a later frame says that the batch
/// had been durable.
pub fn replay_ring(
    bytes: &[u8],
    ring: Ring,
    replay: &mut Replay<Replica>,
) -> Result<(), DecodeError> {
    let (mut frames, mut arena) = (BTreeMap::new(), Arena::for_wal(ring.capacity));
    for offset in (0..bytes.len()).step_by(BLOCK_SIZE) {
        if peek_salt(&bytes[offset..]) == Some(ring.salt)
            && let Some(frame) = VerifiedFrame::new(&bytes[offset..], BLOCK_SIZE)
        {
            let frame: Frame<wal::BatchHeader> =
                frame.decode(VERSION, &mut arena)?.map_header(BatchHeader::into);
            frame.header.check_counters()?;
            if frame.header.offset % ring.capacity == offset as u64
                && frame.header.sequence >= replay.get_head().sequence
            {
                frames.insert(frame.header.sequence, frame);
            }
        }
    }
    let proven_sequence = frames.values().map(|frame| frame.header.durable_sequence).max();
    let is_proven = |replay: &Replay<Replica>| Some(replay.get_head().sequence) < proven_sequence;
    for (sequence, frame) in frames {
        if sequence != replay.get_head().sequence && is_proven(replay) {
            replay.skip_to(&frame);
        }
        if sequence != replay.get_head().sequence
            || (frame.has_damaged_payload() && !is_proven(replay))
        {
            break;
        }
        let length = frame.length as u64;
        replay.apply_batch(frame, length);
    }
    Ok(())
}
