//! Finds the torn data in checkpoints of versions 1 to 3, whose CRC32Cs may collide, by comparing each
//! entry with its other copies.

use std::collections::BTreeMap;

use bytes::Bytes;
use qvol_core::{BLOCK_SIZE, Epoch, LogIndex, ReplicaId};

use super::format_1;
use crate::{
    Disk, FileId, OpenError,
    buffer::Arena,
    mutation::{Mutation, ReplicaMutation, invalidate_block},
    wal::{Ring, WalPoint, scan::RingScan},
};

type EntryId = (ReplicaId, Epoch, LogIndex);
pub type EntryData = BTreeMap<EntryId, Bytes>;

/// Returns the entry of `mutation`, if its frame holds the data and that matches its checksums.
fn get_embedded_entry(mutation: &Mutation) -> Option<(EntryId, Bytes)> {
    let Mutation::Replica(id, ReplicaMutation::Append(epoch, change)) = mutation else {
        return None;
    };
    let payload = change.get_payload().filter(|it| it.placement.is_none() && !it.is_damaged)?;
    Some(((*id, *epoch, change.version), payload.bytes.clone()))
}

pub fn collect_entries<'a>(mutations: impl IntoIterator<Item = &'a Mutation>) -> EntryData {
    mutations.into_iter().filter_map(get_embedded_entry).collect()
}

/// Returns the entries that the WAL still has, given the `point` of a checkpoint of `format_version`.
pub fn read_wal_entries(
    disk: &mut impl Disk,
    ring: Ring,
    point: WalPoint,
    format_version: u32,
) -> Result<EntryData, OpenError> {
    // The batches before the checkpoint are the only other copy of its tails.
    let point = WalPoint { offset: point.offset.saturating_sub(ring.capacity), ..<_>::default() };
    let (bytes, unreadable_ranges) = format_1::read_whole_ring(disk, ring)?;
    let frames = if format_version == format_1::VERSION {
        let frames = format_1::decode_frames(&bytes, &unreadable_ranges, ring, point.sequence);
        frames.map(|frames| Vec::from_iter(frames.into_values()))
    } else {
        let mut scan = RingScan::new(ring, point);
        scan.append(0, &bytes).map(|()| scan.into_frames())
    };
    let frames = frames.map_err(|error| error.for_file(FileId::Wal))?;
    Ok(collect_entries(frames.iter().flat_map(|frame| &frame.mutations)))
}

/// Gives up the blocks of `mutations` that differ from `other_entries`, since either may be torn.
pub fn invalidate_differences(mutations: &mut [Mutation], other_entries: &EntryData) {
    for mutation in mutations {
        let other = get_embedded_entry(mutation).and_then(|(id, _)| other_entries.get(&id));
        let Some((payload, other)) = mutation.get_payload_mut().zip(other) else { continue };
        let mut buffer = Arena::new(0).copy(&payload.bytes);
        let pairs = buffer.chunks_mut(BLOCK_SIZE).zip(other.chunks(BLOCK_SIZE));
        for ((block, other_block), &checksum) in pairs.zip(&payload.checksums) {
            if block != other_block {
                invalidate_block(block, checksum);
                payload.is_damaged = true;
            }
        }
        payload.bytes = buffer.freeze();
    }
}
