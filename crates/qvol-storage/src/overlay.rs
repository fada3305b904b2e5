//! Block changes that are applied in memory but not yet in a replica's files.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use qvol_core::{BLOCK_SIZE, BlockChecksum, LogIndex, WalPosition};
use rangemap::{RangeMap, RangeSet};

use crate::{
    Side,
    mutation::{Change, ChangeContent},
};

#[derive(Clone, Debug, Default, PartialEq)]
pub enum Content {
    #[default]
    Zero,
    Corrupt,
    /// The data is in the block file of `side`, in `bytes` if that is not empty, or in both.
    Data {
        checksum: BlockChecksum,
        side: Option<Side>,
        bytes: Bytes,
    },
}

/// The value of one block. The default is a block that was never written.
#[derive(Clone, Debug, Default)]
pub struct Block {
    pub version: LogIndex,
    pub content: Content,
    /// In an overlay, a restart rebuilds this value once the WAL is durable through this position.
    pub position: WalPosition,
}

/// Ignores `position`, which a write-back resets without changing the value.
impl PartialEq for Block {
    fn eq(&self, other: &Self) -> bool {
        self.version == other.version && self.content == other.content
    }
}

impl Block {
    pub fn new(version: LogIndex, content: Content) -> Self {
        Self { version, content, position: 0 }
    }

    pub fn new_zero(version: LogIndex) -> Self {
        Self::new(version, Content::Zero)
    }

    /// Whether this value replaces `earlier`: by version, and at equal versions unless it is corrupt.
    pub fn supersedes(&self, earlier: &Self) -> bool {
        let get_rank = |block: &Self| (block.version, block.content != Content::Corrupt);
        get_rank(self) >= get_rank(earlier)
    }

    pub fn get_side(&self) -> Option<Side> {
        match self.content {
            Content::Data { side, .. } => side,
            _ => None,
        }
    }
}

/// One generation's changes to one replica.
#[derive(Default)]
pub struct Overlay {
    /// Each of these supersedes the entry of `zeroes` that covers it.
    pub blocks: BTreeMap<u64, Block>,
    pub zeroes: RangeMap<u64, LogIndex>,
    /// Blocks with data that bypassed the WAL. The write-back of an earlier generation must not write or
    /// punch that side.
    pub reservations: RangeMap<u64, Side>,
    /// Blocks that the write-back looks up in the table only to find the unused ones.
    pub examined: RangeSet<u64>,
}

impl Overlay {
    pub fn insert_change(&mut self, change: &Change, position: WalPosition) {
        let (blocks, version) = (change.get_blocks(), change.version);
        match &change.content {
            ChangeContent::Data(payload) => {
                let mut remainder = payload.bytes.clone();
                for (index, &checksum) in blocks.zip(&payload.checksums) {
                    let bytes = remainder.split_to(BLOCK_SIZE.min(remainder.len()));
                    let content = if payload.is_damaged && !checksum.is_matched_by(&bytes) {
                        Content::Corrupt
                    } else {
                        Content::Data { checksum, side: payload.get_side(), bytes }
                    };
                    self.insert_block(index, Block { version, content, position });
                }
            }
            ChangeContent::Zero { .. } => self.insert_zeroes(blocks, version),
            ChangeContent::Corrupt { .. } => {
                for index in blocks {
                    self.insert_block(
                        index,
                        Block { version, content: Content::Corrupt, position },
                    );
                }
            }
        }
    }

    /// Applies the changes of a later generation.
    pub fn merge(&mut self, later: Self) {
        for (blocks, version) in later.zeroes {
            self.insert_zeroes(blocks, version);
        }
        for (index, block) in later.blocks {
            self.insert_block(index, block);
        }
        self.reservations.extend(later.reservations);
        self.examined.extend(later.examined);
    }

    /// Applies the overlay to `values`, which belong to `blocks`.
    pub fn apply_to(&self, blocks: Range<u64>, values: &mut [Block]) {
        let mut apply = |index: u64, block: &Block| {
            let value = &mut values[(index - blocks.start) as usize];
            if block.supersedes(value) {
                *value = block.clone();
            }
        };
        for (zeroes, version) in list_overlaps(&self.zeroes, blocks.clone()) {
            zeroes.for_each(|index| apply(index, &Block::new_zero(version)));
        }
        self.blocks.range(blocks.clone()).for_each(|(&index, block)| apply(index, block));
    }

    /// Returns the first block of `blocks` that is changed, reserved or examined.
    pub fn find_first_block(&self, blocks: Range<u64>) -> Option<u64> {
        [
            self.blocks.range(blocks.clone()).next().map(|(&index, _)| index),
            list_overlaps(&self.zeroes, blocks.clone()).next().map(|(range, _)| range.start),
            list_overlaps(&self.reservations, blocks.clone()).next().map(|(range, _)| range.start),
            self.examined.overlapping(&blocks).next().map(|range| range.start.max(blocks.start)),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    pub fn list_examined_ranges(&self, blocks: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let examined = self.examined.overlapping(blocks.clone());
        examined.map(move |range| range.start.max(blocks.start)..range.end.min(blocks.end))
    }

    /// Returns the number of changed blocks plus the number of discarded ranges.
    pub fn get_change_count(&self) -> usize {
        self.blocks.len() + self.zeroes.len()
    }

    fn insert_block(&mut self, index: u64, block: Block) {
        if self.zeroes.get(&index).is_some_and(|&zero| !block.supersedes(&Block::new_zero(zero))) {
            return;
        }
        let value = self.blocks.entry(index).or_default();
        if block.supersedes(value) {
            *value = block;
        }
    }

    fn insert_zeroes(&mut self, blocks: Range<u64>, version: LogIndex) {
        if blocks.is_empty() {
            return;
        }
        self.blocks.extract_if(blocks.clone(), |_, block| block.version <= version).for_each(drop);
        let newer: Vec<_> = list_overlaps(&self.zeroes, blocks.clone())
            .filter(|(_, other_version)| *other_version > version)
            .collect();
        self.zeroes.insert(blocks, version);
        self.zeroes.extend(newer);
    }
}

/// Returns the entries of `map` that overlap `range`, clipped to it.
pub fn list_overlaps<V: Copy>(
    map: &RangeMap<u64, V>,
    range: Range<u64>,
) -> impl Iterator<Item = (Range<u64>, V)> {
    map.overlapping(range.clone())
        .map(move |(key, &value)| (key.start.max(range.start)..key.end.min(range.end), value))
}

/// Returns the version in `map` at the start of `range` (0 in a gap) and where it ends in `range`.
pub fn find_leading_version(map: &RangeMap<u64, LogIndex>, range: Range<u64>) -> (LogIndex, u64) {
    match list_overlaps(map, range.clone()).next() {
        Some((overlap, version)) if overlap.start == range.start => (version, overlap.end),
        Some((overlap, _)) => (0, overlap.start),
        None => (0, range.end),
    }
}
