//! Blocks, and the log entries that write them.

use std::ops::Range;

use bytes::Bytes;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::{BlockChecksum, Checksums, Epoch, LogIndex};

/// The unit of versions, checksums and write atomicity, in bytes.
pub const BLOCK_SIZE: usize = 4096;
/// The most blocks in one data entry or one read (256 KiB), so that no volume holds up another.
pub const MAX_ENTRY_BLOCKS: u64 = 64;

/// A discard of holes gets an entry for a full, stale member only in aligned units of so many blocks (64 MiB).
pub const DISCARD_UNIT_BLOCKS: u64 = 1 << 14;

/// [`BLOCK_SIZE`], for arithmetic on offsets.
pub const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;
pub(crate) const MAX_VOLUME_BLOCKS: u64 = crate::MAX_VOLUME_BYTES / BLOCK_BYTES;
const ZERO_BLOCK: &[u8] = &[0; BLOCK_SIZE];

/// Returns the blocks that the bytes `offset..offset + length` touch.
pub(crate) fn get_covering_blocks(offset: u64, length: u64) -> Range<u64> {
    offset / BLOCK_BYTES..offset.saturating_add(length).div_ceil(BLOCK_BYTES)
}

pub(crate) fn is_overlapping(left: &Range<u64>, right: &Range<u64>) -> bool {
    left.start < right.end && right.start < left.end
}

/// Whether `blocks` is not empty, and fits in the largest volume.
pub(crate) fn is_valid_range(blocks: &Range<u64>) -> bool {
    !blocks.is_empty() && blocks.end <= MAX_VOLUME_BLOCKS
}

/// Joins the closest ranges of `blocks` until at most `max_count` are left.
pub(crate) fn limit_range_count(blocks: &mut RangeSet<u64>, max_count: usize) {
    if blocks.len() > max_count {
        let neighbors = blocks.iter().zip(blocks.iter().skip(1));
        let mut gaps: Vec<_> = neighbors.map(|(left, right)| left.end..right.start).collect();
        gaps.sort_by_key(|gap| gap.end - gap.start);
        gaps.truncate(blocks.len() - max_count);
        blocks.extend(gaps);
    }
}

/// Whole blocks with one checksum each, computed once where the data enters the cluster.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BlockData {
    pub bytes: Bytes,
    pub checksums: Checksums,
}

impl BlockData {
    /// Computes the checksums of `bytes`, whose length is a multiple of [`BLOCK_SIZE`].
    pub fn new(bytes: Bytes) -> Self {
        let checksums = bytes.chunks(BLOCK_SIZE).map(BlockChecksum::compute).collect();
        Self { bytes, checksums }
    }

    pub fn get_block_count(&self) -> u64 {
        self.checksums.len() as u64
    }

    /// Whether there is at least one block, and exactly one checksum for each.
    pub fn is_well_formed(&self) -> bool {
        !self.checksums.is_empty() && self.bytes.len() == self.checksums.len() * BLOCK_SIZE
    }

    /// Returns the blocks at the relative positions `blocks` without copying their bytes.
    pub fn slice(&self, blocks: Range<usize>) -> Self {
        Self {
            bytes: self.bytes.slice(blocks.start * BLOCK_SIZE..blocks.end * BLOCK_SIZE),
            checksums: self.checksums[blocks].into(),
        }
    }
}

impl std::fmt::Debug for BlockData {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "BlockData({:08x?})", self.checksums)
    }
}

/// What an entry does to the volume.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operation {
    /// Writes at most [`MAX_ENTRY_BLOCKS`] blocks.
    Write { first_block: u64, data: BlockData },
    /// Discards any number of blocks. They read as zeroes and keep the entry's index as version.
    Zero { first_block: u64, block_count: u64 },
}

impl Operation {
    /// Whether it can change more of a map than any write.
    pub(crate) fn is_large_discard(&self) -> bool {
        matches!(self, Self::Zero { block_count, .. } if *block_count > MAX_ENTRY_BLOCKS)
    }

    pub fn get_blocks(&self) -> Range<u64> {
        let (first_block, block_count) = match self {
            Self::Write { first_block, data } => (*first_block, data.get_block_count()),
            Self::Zero { first_block, block_count } => (*first_block, *block_count),
        };
        first_block..first_block.saturating_add(block_count)
    }

    pub fn get_payload_bytes(&self) -> usize {
        match self {
            Self::Write { data, .. } => data.bytes.len(),
            Self::Zero { .. } => 0,
        }
    }

    /// Whether the write comes from a last WAL batch of data directory version 1, and its checksums
    /// cannot tell whether that batch was torn. Only the other replicas' copies can.
    pub fn is_unconfirmed(&self) -> bool {
        matches!(self, Self::Write { data, .. } if data.checksums.iter().any(|it| *it == it.to_unconfirmed()))
    }

    /// Whether the range is valid, and a write has all of its data.
    pub fn is_well_formed(&self) -> bool {
        is_valid_range(&self.get_blocks())
            && match self {
                Self::Write { data, .. } => {
                    data.is_well_formed() && data.get_block_count() <= MAX_ENTRY_BLOCKS
                }
                Self::Zero { .. } => true,
            }
    }
}

/// One write in a volume's log. `(epoch, index)` identifies it for all time.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    /// The epoch that first appended the entry. A takeover that recovers it leaves this unchanged.
    pub epoch: Epoch,
    pub index: LogIndex,
    pub operation: Operation,
}

/// What an entry takes of a credit besides its data. It bounds the number of discards in flight.
pub const ENTRY_OVERHEAD_BYTES: usize = 512;

impl Entry {
    /// Returns a copy that is not [unconfirmed](Operation::is_unconfirmed).
    pub(crate) fn to_confirmed(&self) -> Self {
        let mut entry = self.clone();
        if let Operation::Write { data, .. } = &mut entry.operation {
            data.checksums.iter_mut().for_each(|checksum| *checksum = checksum.to_confirmed());
        }
        entry
    }

    pub fn get_credit_bytes(&self) -> usize {
        self.operation.get_payload_bytes() + ENTRY_OVERHEAD_BYTES
    }
}

/// The value of the blocks in a [`BlockRun`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum BlockContent {
    Data(BlockData),
    /// Discarded, or never written if the version is 0.
    Zero,
    /// The data of this version failed its checksum. An older version must not be served instead.
    Corrupt,
    /// The device failed to read it, so it may still be intact. In all else it counts as corrupt.
    Unreadable,
}

/// Consecutive blocks that share a version.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BlockRun {
    pub first_block: u64,
    pub block_count: u64,
    /// The index of the entry that wrote the blocks. At 0, a clone has its image's content.
    pub version: LogIndex,
    pub content: BlockContent,
}

impl From<Entry> for BlockRun {
    fn from(Entry { index, operation, .. }: Entry) -> Self {
        let Range { start, end } = operation.get_blocks();
        let content = match operation {
            Operation::Write { data, .. } => BlockContent::Data(data),
            Operation::Zero { .. } => BlockContent::Zero,
        };
        Self { first_block: start, block_count: end - start, version: index, content }
    }
}

impl BlockRun {
    /// Returns the highest version of `block` in `runs`, intact and confirmed if any copy of it is.
    /// A corrupt block wins over an older one, which must never be served in its stead.
    pub(crate) fn find_newest<'a>(
        runs: impl Iterator<Item = &'a Self>,
        block: u64,
    ) -> Option<Self> {
        let candidates = runs.filter(|run| run.get_blocks().contains(&block));
        let candidates = candidates.map(|run| run.slice(block..block + 1));
        candidates.max_by_key(|run| (run.version, !run.is_corrupt(), !run.is_unconfirmed()))
    }

    /// Makes the run lose any merge. As zeroes it would compete with a clone's image.
    pub(crate) fn mask(&mut self) {
        (self.version, self.content) = (0, BlockContent::Corrupt);
    }

    pub fn get_blocks(&self) -> Range<u64> {
        self.first_block..self.first_block.saturating_add(self.block_count)
    }

    pub fn get_payload_bytes(&self) -> usize {
        self.get_data().map_or(0, |data| data.bytes.len())
    }

    /// Whether a block's legacy checksum cannot show that it is intact, so that only other copies can:
    /// it is from a last WAL batch of data directory version 1, or the device may have zeroed it.
    pub fn is_unconfirmed(&self) -> bool {
        self.list_legacy_blocks().any(|(checksum, block)| checksum.needs_confirmation(block))
    }

    /// Whether it is unconfirmed, and was copied from another replica.
    pub(crate) fn is_second_hand(&self) -> bool {
        self.list_legacy_blocks().any(|(checksum, _)| checksum == checksum.to_second_hand())
    }

    /// Splits off the unconfirmed blocks, and gives all other legacy blocks new checksums.
    pub fn renew_confirmed_checksums(self) -> Vec<Self> {
        if !self.is_well_formed() || self.list_legacy_blocks().next().is_none() {
            return vec![self];
        }
        let blocks =
            Vec::from_iter(self.list_blocks().map(|it| (it.first_block, it.is_unconfirmed())));
        let build_part = |group: &[(u64, bool)]| {
            let (first_block, is_unconfirmed) = group[0];
            let part = self.slice(first_block..first_block + group.len() as u64);
            if is_unconfirmed { part } else { part.renew_checksums() }
        };
        blocks.chunk_by(|left, right| left.1 == right.1).map(build_part).collect()
    }

    /// Returns what another replica stores of it. Its unconfirmed blocks are second-hand there.
    pub(crate) fn into_copies(self) -> Vec<Self> {
        let mut runs = self.renew_confirmed_checksums();
        for run in &mut runs {
            if let BlockContent::Data(data) = &mut run.content {
                let legacy = data.checksums.iter_mut().filter(|checksum| checksum.is_legacy());
                legacy.for_each(|checksum| *checksum = checksum.to_second_hand());
            }
        }
        runs
    }

    /// Returns one run for each block.
    pub(crate) fn list_blocks(&self) -> impl Iterator<Item = Self> {
        self.get_blocks().map(|block| self.slice(block..block + 1))
    }

    /// Returns the run with new checksums, if it is confirmed and zeroes would pass a legacy one.
    pub fn renew_weak_checksums(&self) -> Option<Self> {
        let is_weak = self.list_legacy_blocks().any(|(it, _)| it.is_matched_by(ZERO_BLOCK));
        (is_weak && !self.is_unconfirmed()).then(|| self.renew_checksums())
    }

    pub(crate) fn renew_checksums(&self) -> Self {
        let content = match &self.content {
            BlockContent::Data(data) => BlockContent::Data(BlockData::new(data.bytes.clone())),
            other => other.clone(),
        };
        Self { content, ..*self }
    }

    pub(crate) fn get_data(&self) -> Option<&BlockData> {
        if let BlockContent::Data(data) = &self.content { Some(data) } else { None }
    }

    fn list_legacy_blocks(&self) -> impl Iterator<Item = (BlockChecksum, &[u8])> {
        (self.get_data().into_iter())
            .flat_map(|data| data.checksums.iter().copied().zip(data.bytes.chunks(BLOCK_SIZE)))
            .filter(|(checksum, _)| checksum.is_legacy())
    }

    pub fn is_corrupt(&self) -> bool {
        matches!(self.content, BlockContent::Corrupt | BlockContent::Unreadable)
    }

    pub fn is_unreadable(&self) -> bool {
        self.content == BlockContent::Unreadable
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        is_valid_range(&self.get_blocks())
            && match &self.content {
                BlockContent::Data(data) => {
                    data.is_well_formed() && data.get_block_count() == self.block_count
                }
                BlockContent::Zero | BlockContent::Corrupt | BlockContent::Unreadable => true,
            }
    }

    /// Returns the part of the run that lies in `blocks`, which must be inside it.
    pub fn slice(&self, blocks: Range<u64>) -> Self {
        let start = (blocks.start - self.first_block) as usize;
        let block_count = blocks.end - blocks.start;
        let content = match &self.content {
            BlockContent::Data(data) => {
                BlockContent::Data(data.slice(start..start + block_count as usize))
            }
            other => other.clone(),
        };
        Self { first_block: blocks.start, block_count, version: self.version, content }
    }
}

/// Consecutive bytes of a volume that are all holes or all allocated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Extent {
    pub length: u64,
    /// True only if every byte reads as zero. False is always a safe answer.
    pub is_zero: bool,
}
