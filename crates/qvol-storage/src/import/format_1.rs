//! Reads what format version 1 stores differently. Its WAL has no stamps and no start ids.

use std::collections::{BTreeMap, HashMap, HashSet};

use qvol_core::{BLOCK_SIZE, BlockChecksum, ReplicaId, WalPosition};
use rangemap::RangeSet;
use serde::Deserialize;

use crate::{
    Disk, FileId, OpenError,
    buffer::Arena,
    frame::{DecodeError, Frame, VerifiedFrame, is_damaged_within_sector, peek_salt},
    mapped::replica::Replica,
    mutation::{Mutation, invalidate_block},
    wal::{self, Ring, WalPoint, file::read_ring, replay::Replay},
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

/// Returns the content of the ring, and its unreadable byte ranges.
pub fn read_whole_ring(
    disk: &mut impl Disk,
    ring: Ring,
) -> Result<(Vec<u8>, RangeSet<u64>), OpenError> {
    let mut bytes = Vec::with_capacity(ring.capacity as usize);
    let unreadable_ranges = read_ring(disk, ring, 0..ring.capacity, |_, pages| {
        bytes.extend_from_slice(pages);
        Ok(true)
    })?;
    Ok((bytes, unreadable_ranges))
}

/// Returns the frames of the ring's content `bytes` by sequence, from `first_sequence` on.
pub fn decode_frames(
    bytes: &[u8],
    unreadable_ranges: &RangeSet<u64>,
    ring: Ring,
    first_sequence: u64,
) -> Result<BTreeMap<u64, Frame<wal::BatchHeader>>, DecodeError> {
    let (mut frames, mut arena) = (BTreeMap::new(), Arena::for_wal(ring.capacity));
    for offset in (0..bytes.len()).step_by(BLOCK_SIZE) {
        if peek_salt(&bytes[offset..]) == Some(ring.salt)
            && let Some(frame) = VerifiedFrame::new(&bytes[offset..], BLOCK_SIZE)
        {
            let later_ranges = unreadable_ranges.overlapping(offset as u64..u64::MAX);
            let to_frame_offset = |file_offset: u64| (file_offset as usize).saturating_sub(offset);
            let ranges = later_ranges.map(|it| to_frame_offset(it.start)..to_frame_offset(it.end));
            let frame: Frame<wal::BatchHeader> =
                frame.decode(VERSION, &ranges.collect(), &mut arena)?.map_header(BatchHeader::into);
            frame.header.check_counters()?;
            if frame.header.offset % ring.capacity == offset as u64
                && frame.header.sequence >= first_sequence
            {
                frames.insert(frame.header.sequence, frame);
            }
        }
    }
    Ok(frames)
}

pub fn replay_wal(
    disk: &mut impl Disk,
    ring: Ring,
    replay: &mut Replay<Replica>,
) -> Result<(), OpenError> {
    let (bytes, unreadable_ranges) = read_whole_ring(disk, ring)?;
    replay_ring(&bytes, &unreadable_ranges, ring, replay)
        .map_err(|error| error.for_file(FileId::Wal))?;
    let mut next_ranges = ring.list_batch_ranges(replay.get_head().offset).into_iter();
    if next_ranges.any(|range| unreadable_ranges.overlaps(&range)) {
        // Without stamps, nothing shows that the sectors were not part of the last batch.
        replay.record_final_loss("sectors of the WAL are unreadable");
    }
    Ok(())
}

/// Replays the ring's content `bytes`. A batch is *proven* if a later frame says that it was durable.
/// Any other may be torn, and may as well be acknowledged.
fn replay_ring(
    bytes: &[u8],
    unreadable_ranges: &RangeSet<u64>,
    ring: Ring,
    replay: &mut Replay<Replica>,
) -> Result<(), DecodeError> {
    let frames = decode_frames(bytes, unreadable_ranges, ring, replay.get_head().sequence)?;
    let proven_sequence = frames.values().map(|frame| frame.header.durable_sequence).max();
    let is_proven = |replay: &Replay<Replica>| Some(replay.get_head().sequence) < proven_sequence;
    let weak_checksums = list_weak_checksums(bytes);
    for (sequence, mut frame) in frames {
        if sequence != replay.get_head().sequence && is_proven(replay) {
            replay.skip_to(&frame);
        }
        if sequence != replay.get_head().sequence {
            break;
        }
        let (offset, length) = (frame.header.offset % ring.capacity, frame.length as u64);
        if !is_proven(replay) {
            if unreadable_ranges.overlaps(&(offset..offset + length)) {
                // The caller records the loss.
                break;
            }
            mark_unconfirmed_payloads(&mut frame, &weak_checksums);
        }
        replay.apply_batch(frame, length);
    }
    let offset = (replay.get_head().offset % ring.capacity) as usize;
    if is_damaged_within_sector(&bytes[offset..], ring.salt) {
        replay.record_final_loss("the last WAL batch is unreadable");
    }
    Ok(())
}

/// Returns the CRC32Cs with which the ring's earlier content is likely to pass for a new block: those
/// that different pages of `bytes` share.
fn list_weak_checksums(bytes: &[u8]) -> HashSet<BlockChecksum> {
    let mut first_pages = HashMap::new();
    let shared_checksums = bytes.chunks(BLOCK_SIZE).filter_map(|page| {
        let checksum = BlockChecksum::compute_legacy(page);
        (*first_pages.entry(checksum).or_insert(page) != page).then_some(checksum)
    });
    shared_checksums.collect()
}

/// Leaves it to the other replicas' copies to decide whether the payloads of an unproven batch are torn.
fn mark_unconfirmed_payloads(
    frame: &mut Frame<wal::BatchHeader>,
    weak_checksums: &HashSet<BlockChecksum>,
) {
    let has_defect = frame.has_damaged_payload();
    let payloads = frame.mutations.iter_mut().filter_map(Mutation::get_payload_mut);
    // A placed payload was durable before its batch was written.
    for payload in payloads.filter(|payload| payload.placement.is_none()) {
        if has_defect {
            // The batch is probably torn, so a block that passes may be the ring's earlier content.
            let mut buffer = Arena::new(0).copy(&payload.bytes);
            let blocks = buffer.chunks_mut(BLOCK_SIZE).zip(&payload.checksums);
            blocks.for_each(|(block, checksum)| invalidate_block(block, *checksum));
            (payload.bytes, payload.is_damaged) = (buffer.freeze(), true);
        }
        let is_weak = payload.checksums.iter().any(|checksum| weak_checksums.contains(checksum));
        for checksum in &mut payload.checksums {
            *checksum = if has_defect || is_weak {
                checksum.to_unconfirmed()
            } else {
                checksum.to_unproven()
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use qvol_core::{BlockData, Epoch};

    use super::*;
    use crate::mutation::{Change, ReplicaMutation};

    #[test]
    fn no_block_of_an_unproven_batch_with_a_damaged_payload_passes() {
        let mutations = [true, false].map(|is_damaged| {
            let checksums = vec![BlockChecksum::compute_legacy(&[0; BLOCK_SIZE])].into();
            let data =
                BlockData { bytes: vec![u8::from(is_damaged); BLOCK_SIZE].into(), checksums };
            let mut change = Change { first_block: 0, version: 1, content: data.into() };
            change.get_payload_mut().unwrap().is_damaged = is_damaged;
            Mutation::Replica(ReplicaId(1), ReplicaMutation::Append(Epoch::default(), change))
        });
        let header = postcard::from_bytes::<BatchHeader>(&[0; 5]).unwrap().into();
        let mut frame = Frame { header, mutations: mutations.into(), length: 0 };
        mark_unconfirmed_payloads(&mut frame, &HashSet::new());
        let lost_payloads =
            frame.list_embedded_payloads().filter(|it| it.is_damaged && !it.is_intact());
        assert_eq!(lost_payloads.count(), 2);
    }
}
