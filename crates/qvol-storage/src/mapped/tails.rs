//! Where a checkpoint keeps the data of the uncommitted entries that only the WAL had.
//!
//! A little is *embedded* in the checkpoint. The rest is *spilled* to any free blocks of the data
//! files, which stay held until the next checkpoint. Only a disk without free blocks embeds more, and it
//! refuses an entry that would not fit. A spilled entry keeps no address: its commit still overwrites in place.

use std::{collections::VecDeque, ops::Range};

use bytes::Bytes;
use qvol_core::{BLOCK_BYTES, BLOCK_SIZE, StorageError};

use super::{
    allocator::{Allocator, group::GROUP_BLOCKS, split_addresses},
    overlay::get_placed_addresses,
    replica::Replica,
    run::Address,
    space::Space,
    store::Store,
};
use crate::{
    Buffer, Disk, DiskError, FileId,
    blocking::SectorReader,
    mutation::{Mutation, Placement, invalidate_block},
    state::State,
};

/// Marks a payload whose blocks are the next ones of the checkpoint's `tail_addresses`.
const SPILLED: Placement = Placement::Address(u64::MAX);

/// Decides which payloads of one checkpoint are spilled.
#[derive(Default)]
pub struct Spill {
    /// With their indexes in the state image.
    waiting_payloads: VecDeque<(usize, Bytes)>,
    embedded_count: u64,
    /// The blocks that the end of the checkpoint releases.
    ending_count: u64,
    spilled_indexes: Vec<usize>,
}

impl Spill {
    /// Takes the payloads of `image` that have no address, or that did not reach it. Its generation has
    /// claimed `claimed_count` blocks.
    pub fn new(image: &mut [Mutation], claimed_count: u64, store: &Store) -> Self {
        let mut spill =
            Self { ending_count: claimed_count + count_spilled_blocks(store), ..Self::default() };
        for (index, mutation) in image.iter_mut().enumerate() {
            let addresses = mutation.get_change().and_then(get_placed_addresses);
            if addresses.is_none_or(|addresses| store.unwritten_addresses.overlaps(&addresses))
                && let Some(payload) = mutation.get_payload_mut()
            {
                payload.placement = None;
                spill.waiting_payloads.push_back((index, payload.bytes.clone()));
            }
        }
        spill
    }

    pub fn is_finished(&self) -> bool {
        self.waiting_payloads.is_empty()
    }

    /// Returns the next payload to spill. The allocator has the blocks for it.
    pub fn pop_payload(&mut self, space: &Space, allocator: &Allocator) -> Option<Bytes> {
        while let Some((index, bytes)) = self.waiting_payloads.pop_front() {
            let block_count = bytes.len() as u64 / BLOCK_BYTES;
            if space.should_spill(allocator, block_count, self.embedded_count, self.ending_count) {
                self.spilled_indexes.push(index);
                return Some(bytes);
            }
            self.embedded_count += block_count;
        }
        None
    }

    /// Keeps the spilled payloads of `image` out of its frame.
    pub fn mark_payloads(self, image: &mut [Mutation]) {
        for index in self.spilled_indexes {
            image[index].get_payload_mut().expect("it had one before").placement = Some(SPILLED);
        }
    }
}

/// Gives the spilled entries of a checkpoint's `state` their data, as if it had been embedded. This blocks.
pub fn read_spilled_payloads(
    disk: &mut impl Disk,
    state: &mut State<Replica>,
    tail_addresses: &[Range<Address>],
) -> Result<(), DiskError> {
    let (mut reader, mut blocks) = (SectorReader::default(), VecDeque::new());
    for (_, addresses) in
        tail_addresses.iter().flat_map(|it| split_addresses(it.clone(), GROUP_BLOCKS))
    {
        let (file, index) = FileId::locate_address(addresses.start);
        let length = (addresses.end - addresses.start) as usize * BLOCK_SIZE;
        let (mut buffer, unreadable_ranges) =
            reader.read_sectors(disk, file, index * BLOCK_BYTES, Buffer::new(length))?;
        blocks.extend((0..length).step_by(BLOCK_SIZE).map(|offset| {
            let block = buffer.split_to(BLOCK_SIZE);
            (!unreadable_ranges.overlaps(&(offset..offset + BLOCK_SIZE))).then_some(block)
        }));
    }
    let changes = state.replicas.values_mut().flat_map(|replica| replica.tail.values_mut());
    let payloads = changes.filter_map(|(_, change)| change.get_payload_mut());
    for payload in payloads.filter(|payload| payload.placement == Some(SPILLED)) {
        let mut buffer = Buffer::new(payload.get_length());
        for (output, &checksum) in buffer.chunks_mut(BLOCK_SIZE).zip(&payload.checksums) {
            match blocks.pop_front().flatten() {
                Some(block) => output.copy_from_slice(&block),
                None => invalidate_block(output, checksum),
            }
        }
        (payload.placement, payload.bytes) = (None, buffer.freeze());
        payload.is_damaged = !payload.is_intact();
    }
    Ok(())
}

fn count_spilled_blocks(store: &Store) -> u64 {
    store.tail_addresses.iter().map(|addresses| addresses.end - addresses.start).sum()
}

/// Whether a checkpoint can store the tails with `block_count` more blocks. The error is
/// [`StorageError::Busy`] if the next checkpoint may make room, by releasing claims.
pub fn check_tail_room(store: &Store, block_count: u64) -> Result<(), StorageError> {
    let Store { space, allocator, state, .. } = store;
    let has_room = |tail_count| {
        let excess_count = space.count_excess_blocks(tail_count + block_count);
        let free_count = space.get_spillable_count(allocator);
        excess_count == 0
            || free_count >= excess_count + block_count
            || (free_count >= block_count
                && free_count + count_spilled_blocks(store) >= excess_count + block_count)
    };
    // Every block of a tail has a claim, and the claims are counted already.
    let claimed_count = space.get_claimed_block_count();
    if has_room(claimed_count) {
        return Ok(());
    }
    let tail_count = state.replicas.values().map(Replica::count_unplaced_tail_blocks).sum();
    if has_room(tail_count) {
        Ok(())
    } else if claimed_count > tail_count {
        Err(StorageError::Busy)
    } else {
        Err(StorageError::NoSpace)
    }
}
