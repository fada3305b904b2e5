//! Large payloads that are written ahead of the mutations that name them.
//!
//! The WAL is ordered, so a batch that waited for a payload would hold up every later batch. A staged
//! payload is durable before it is logged. It is no part of the state, so a crash loses nothing.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use bytes::Bytes;
use qvol_core::{BLOCK_BYTES, BlockData, MAX_ENTRY_BLOCKS, Priority, ReplicaId};

use super::{IoClass, split_write::MAX_WRITE_BYTES};
use crate::{
    Request,
    mutation::{MAX_BLOCK_COUNT, Placement},
};

/// Bounds the memory of payloads that are never logged (64 MiB).
const MAX_PAYLOAD_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StagingKey {
    pub replica: ReplicaId,
    first_block: u64,
    /// Of the caller's bytes. Checksums could be equal for different data.
    address: usize,
    length: usize,
}

impl StagingKey {
    pub fn new(replica: ReplicaId, first_block: u64, source: &Bytes) -> Self {
        Self { replica, first_block, address: source.as_ptr().addr(), length: source.len() }
    }

    pub fn get_blocks(&self) -> Range<u64> {
        self.first_block..self.first_block + self.length as u64 / BLOCK_BYTES
    }
}

/// Splits `data` as [`qvol_core::Storage::repair_blocks`] does. Returns the parts that have at least
/// `min_block_count` blocks.
pub fn split_payload(
    replica: ReplicaId,
    first_block: u64,
    data: &BlockData,
    min_block_count: u64,
) -> impl Iterator<Item = (StagingKey, Bytes)> {
    let block_count = data.bytes.len() as u64 / BLOCK_BYTES;
    let is_valid = first_block.saturating_add(block_count) <= MAX_BLOCK_COUNT;
    (0..block_count).step_by(MAX_ENTRY_BLOCKS as usize).filter_map(move |start| {
        let end = block_count.min(start + MAX_ENTRY_BLOCKS);
        (is_valid && end - start >= min_block_count).then(|| {
            let part =
                data.bytes.slice((start * BLOCK_BYTES) as usize..(end * BLOCK_BYTES) as usize);
            (StagingKey::new(replica, first_block + start, &part), part)
        })
    })
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Waiting,
    Writing,
    Durable,
}

struct Staged {
    /// Keeps other data from getting the key's address.
    _source: Bytes,
    /// The aligned copy.
    bytes: Bytes,
    placement: Placement,
    class: IoClass,
    stage: Stage,
    /// It was staged before the current generation.
    is_old: bool,
}

/// One request's payloads.
pub struct StagedWrite {
    pub class: IoClass,
    /// Not empty, and of one replica.
    pub keys: Vec<StagingKey>,
}

#[derive(Default)]
pub struct Stager {
    payloads: BTreeMap<StagingKey, Staged>,
    /// In order of arrival. It may include payloads that were written together with an earlier one.
    waiting_keys: VecDeque<StagingKey>,
    /// Of the payloads that are not durable.
    pending_bytes: u64,
}

impl Stager {
    pub fn get_pending_bytes(&self) -> u64 {
        self.pending_bytes
    }

    pub fn has_payloads(&self) -> bool {
        !self.payloads.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.payloads.len() < MAX_PAYLOAD_COUNT
    }

    /// Whether enough payloads are pending to refill a `window` of the device with merged writes.
    pub fn is_backlogged(&self, window: u64) -> bool {
        self.pending_bytes >= window + 2 * MAX_WRITE_BYTES
    }

    pub fn has_replica(&self, replica: ReplicaId) -> bool {
        self.payloads.keys().any(|key| key.replica == replica)
    }

    /// Returns `None` if the payload is not staged.
    pub fn is_durable(&self, key: StagingKey) -> Option<bool> {
        self.payloads.get(&key).map(|staged| staged.stage == Stage::Durable)
    }

    /// `bytes` is an aligned copy of `source`. The caller keeps `placement` from any other use.
    pub fn insert(
        &mut self,
        key: StagingKey,
        source: Bytes,
        bytes: Bytes,
        placement: Placement,
        priority: Priority,
    ) {
        let class = IoClass::from(priority).max(IoClass::Staged);
        let (stage, is_old) = (Stage::Waiting, false);
        self.payloads
            .insert(key, Staged { _source: source, bytes, placement, class, stage, is_old });
        self.waiting_keys.push_back(key);
        self.pending_bytes += key.length as u64;
    }

    /// Removes a durable payload, or that prefix of one, and returns its aligned bytes and where they are.
    pub fn take_payload(&mut self, key: StagingKey) -> Option<(Bytes, Placement)> {
        let (&whole_key, staged) = self.payloads.range(key..).next()?;
        if (StagingKey { length: key.length, ..whole_key }) != key || staged.stage != Stage::Durable
        {
            return None;
        }
        let mut staged = self.payloads.remove(&whole_key)?;
        let (bytes, placement) = (staged.bytes.split_to(key.length), staged.placement);
        if let Placement::Address(address) = placement
            && !staged.bytes.is_empty()
        {
            let block_count = key.length as u64 / BLOCK_BYTES;
            let remainder_key = StagingKey {
                first_block: key.first_block + block_count,
                address: key.address + key.length,
                length: staged.bytes.len(),
                ..key
            };
            staged.placement = Placement::Address(address + block_count);
            self.payloads.insert(remainder_key, staged);
        }
        Some((bytes, placement))
    }

    /// Returns the write of the oldest waiting payload, with the waiting ones that follow it,
    /// because each write flushes the device. They merge only within `room` bytes.
    pub fn pop_write(&mut self, room: u64) -> Option<(StagedWrite, Request)> {
        let is_waiting = |staged: &Staged| staged.stage == Stage::Waiting;
        let first_key = std::iter::from_fn(|| self.waiting_keys.pop_front())
            .find(|key| self.payloads.get(key).is_some_and(is_waiting))?;
        let Staged { placement, class, .. } = self.payloads[&first_key];
        let (file, first_block) = placement.locate(first_key.replica, first_key.first_block);
        let (mut keys, mut buffers, mut length) = (Vec::new(), Vec::new(), 0);
        // Payloads of the same blocks are in the order of their addresses, which must decide nothing.
        for (key, staged) in self.payloads.range_mut(first_key..) {
            let block_count = length / BLOCK_BYTES;
            let next_block = first_key.first_block + block_count;
            if (key.replica, key.first_block) > (first_key.replica, next_block) {
                break;
            }
            let location = staged.placement.locate(key.replica, key.first_block);
            let is_adjacent =
                key.first_block == next_block && location == (file, first_block + block_count);
            let has_room = length == 0 || length + key.length as u64 <= room.min(MAX_WRITE_BYTES);
            if is_adjacent && has_room && is_waiting(staged) {
                length += key.length as u64;
                staged.stage = Stage::Writing;
                keys.push(*key);
                buffers.push(staged.bytes.clone());
            }
        }
        let offset = first_block * BLOCK_BYTES;
        Some((
            StagedWrite { class, keys },
            Request::Write { file, offset, buffers, is_durable: true },
        ))
    }

    /// A payload that failed is dropped, so its mutation carries it.
    pub fn finish_write(&mut self, write: &StagedWrite, is_success: bool) {
        for key in &write.keys {
            self.pending_bytes -= key.length as u64;
            match self.payloads.get_mut(key) {
                Some(staged) if is_success => staged.stage = Stage::Durable,
                _ => _ = self.payloads.remove(key),
            }
        }
    }

    /// Drops the durable payloads that a whole generation has not logged. Returns the others, whose
    /// placements stay in use.
    pub fn start_generation(&mut self) -> impl Iterator<Item = (ReplicaId, Range<u64>, Placement)> {
        self.payloads.retain(|_, staged| {
            !std::mem::replace(&mut staged.is_old, true) || staged.stage != Stage::Durable
        });
        self.payloads.iter().map(|(key, staged)| (key.replica, key.get_blocks(), staged.placement))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Side;

    #[test]
    fn merged_writes_do_not_depend_on_heap_addresses() {
        const LENGTH: usize = BLOCK_BYTES as usize;
        let memory = Bytes::from(vec![0; 3 * LENGTH]);
        for offsets in [[0, 1, 2], [1, 0, 2]] {
            let mut stager = Stager::default();
            let payloads = [(0, Side::A), (0, Side::B), (1, Side::A)];
            for ((first_block, side), offset) in payloads.into_iter().zip(offsets) {
                let source = memory.slice(offset * LENGTH..(offset + 1) * LENGTH);
                let key = StagingKey::new(ReplicaId(1), first_block, &source);
                stager.insert(key, source.clone(), source, side.into(), Priority::Bulk);
            }
            let writes = std::iter::from_fn(|| stager.pop_write(MAX_WRITE_BYTES));
            assert_eq!(Vec::from_iter(writes.map(|(write, _)| write.keys.len())), [2, 1]);
        }
    }
}
