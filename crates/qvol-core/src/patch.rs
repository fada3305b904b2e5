//! Writes to parts of one block, and the merging of writes that wait for the same block.

use std::ops::Range;

use bytes::{Bytes, BytesMut};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::{BLOCK_BYTES, BLOCK_SIZE, BlockData, Operation, Write};

/// Twice the sectors of a block.
const MAX_PART_COUNT: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Part {
    /// In the block.
    offset: u16,
    bytes: Bytes,
}

impl Part {
    fn get_range(&self) -> Range<usize> {
        let start = usize::from(self.offset);
        start..start + self.bytes.len()
    }
}

/// Changes parts of one block.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Patch {
    block: u64,
    /// Applied in order.
    parts: Vec<Part>,
}

impl Patch {
    /// Writes `bytes` at the volume's byte `offset`. They must end within that block.
    pub fn new(offset: u64, bytes: Bytes) -> Self {
        let part = Part { offset: (offset % BLOCK_BYTES) as u16, bytes };
        Self { block: offset / BLOCK_BYTES, parts: vec![part] }
    }

    pub fn get_blocks(&self) -> Range<u64> {
        self.block..self.block.saturating_add(1)
    }

    pub fn get_payload_bytes(&self) -> usize {
        self.parts.iter().map(|part| part.bytes.len()).sum()
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        let is_inside = |part: &Part| !part.bytes.is_empty() && part.get_range().end <= BLOCK_SIZE;
        (1..=MAX_PART_COUNT).contains(&self.parts.len()) && self.parts.iter().all(is_inside)
    }

    /// Returns the write of the patched block. A `base` of `None` is a block of zeroes.
    pub(crate) fn apply_to(&self, base: Option<&BlockData>) -> Operation {
        let mut block = match base {
            Some(data) => BytesMut::from(&data.bytes[..]),
            None => BytesMut::zeroed(BLOCK_SIZE),
        };
        for part in &self.parts {
            block[part.get_range()].copy_from_slice(&part.bytes);
        }
        Operation::Write { first_block: self.block, data: BlockData::new(block.freeze()) }
    }

    /// Whether the patch replaces all that its block holds of a volume of `size_bytes`.
    pub(crate) fn covers_block(&self, size_bytes: u64) -> bool {
        let length = size_bytes.saturating_sub(self.block * BLOCK_BYTES).min(BLOCK_BYTES) as usize;
        length <= self.get_payload_bytes() && {
            let covered: RangeSet<usize> = self.parts.iter().map(Part::get_range).collect();
            covered.gaps(&(0..length)).next().is_none()
        }
    }

    fn is_zeroing(&self) -> bool {
        self.parts.iter().flat_map(|part| &part.bytes).all(|it| *it == 0)
    }

    /// A patch that covers its block becomes a whole-block write, which needs no read. One of only
    /// zeroes stays a patch, which needs no space in a hole.
    fn merge(&self, later: &Self) -> Option<Write> {
        let (mut parts, mut covered) = (Vec::new(), RangeSet::new());
        for part in self.parts.iter().chain(&later.parts).rev() {
            if covered.gaps(&part.get_range()).next().is_some() {
                covered.insert(part.get_range());
                parts.push(part.clone());
            }
        }
        parts.reverse();
        let merged = Self { block: self.block, parts };
        if covered.gaps(&(0..BLOCK_SIZE)).next().is_none() && !merged.is_zeroing() {
            return Some(Write::Blocks(merged.apply_to(None)));
        }
        merged.is_well_formed().then_some(Write::Patch(merged))
    }
}

impl Write {
    /// Whether it is a discard, or a patch of zeroes such as the edge of an unaligned discard.
    pub(crate) fn is_zeroing(&self) -> bool {
        match self {
            Self::Blocks(operation) => matches!(operation, Operation::Zero { .. }),
            Self::Patch(patch) => patch.is_zeroing(),
        }
    }

    /// Returns one write with the effect of `self` followed by `later`, if there is one.
    pub(crate) fn merge(&self, later: &Self) -> Option<Self> {
        match (self, later) {
            _ if self.get_blocks() != later.get_blocks() => None,
            (_, Self::Blocks(Operation::Zero { .. })) => Some(later.clone()),
            // The merged write would need space, and so could fail where the discard cannot.
            _ if self.is_zeroing() != later.is_zeroing() => None,
            (_, Self::Blocks(_)) => Some(later.clone()),
            (Self::Patch(earlier), Self::Patch(later)) => earlier.merge(later),
            (Self::Blocks(Operation::Write { data, .. }), Self::Patch(patch)) => {
                Some(Self::Blocks(patch.apply_to(Some(data))))
            }
            (Self::Blocks(Operation::Zero { .. }), Self::Patch(_)) => Some(self.clone()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK: u64 = 5;

    fn build_patch(bytes: Range<usize>, value: u8) -> Write {
        let offset = BLOCK * BLOCK_BYTES + bytes.start as u64;
        Write::Patch(Patch::new(offset, vec![value; bytes.len()].into()))
    }

    fn apply_write(write: &Write, base: BlockData) -> BlockData {
        let operation = match write {
            Write::Blocks(operation) => operation.clone(),
            Write::Patch(patch) => patch.apply_to(Some(&base)),
        };
        let Operation::Write { first_block: BLOCK, data } = operation else {
            panic!("{operation:?} does not write block {BLOCK}");
        };
        data
    }

    #[test]
    fn a_merged_write_equals_its_writes_in_order() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..500 {
            let mut expected = vec![0; BLOCK_SIZE];
            let base = BlockData::new(expected.clone().into());
            let mut merged: Option<Write> = None;
            for value in 1..=rng.u8(2..=MAX_PART_COUNT as u8) {
                let start = rng.usize(..BLOCK_SIZE).saturating_sub(rng.usize(..1024));
                let bytes = start..BLOCK_SIZE.min(start + rng.usize(1..3000));
                expected[bytes.clone()].fill(value);
                let write = build_patch(bytes, value);
                merged = merged.map_or(Some(write.clone()), |earlier| earlier.merge(&write));
            }
            assert_eq!(apply_write(&merged.unwrap(), base), BlockData::new(expected.into()));
        }
    }

    #[test]
    fn patches_that_cover_their_block_need_no_read() {
        let merged = build_patch(100..BLOCK_SIZE, 1).merge(&build_patch(0..100, 2));
        assert!(matches!(merged, Some(Write::Blocks(_))));
        let merged = build_patch(101..BLOCK_SIZE, 1).merge(&build_patch(0..100, 2));
        assert!(matches!(merged, Some(Write::Patch(_))));
    }

    #[test]
    fn merged_patches_of_zeroes_stay_zeroing() {
        let merged = build_patch(0..512, 0).merge(&build_patch(512..BLOCK_SIZE, 0)).unwrap();
        assert!(merged.is_zeroing());
        let [base, expected] = [1, 0].map(|value| BlockData::new(vec![value; BLOCK_SIZE].into()));
        assert_eq!(apply_write(&merged, base), expected);
    }

    #[test]
    fn a_discard_merges_into_no_write_that_needs_space() {
        let discard = Write::Blocks(Operation::Zero { first_block: BLOCK, block_count: 1 });
        let [edge, patch] = [0, 1].map(|value| build_patch(0..512, value));
        let whole = build_patch(0..512, 1).merge(&build_patch(512..BLOCK_SIZE, 1)).unwrap();
        let writes = [discard, edge, patch, whole];
        for (earlier, later) in
            writes.iter().flat_map(|it| writes.iter().map(move |next| (it, next)))
        {
            let Some(merged) = earlier.merge(later) else { continue };
            assert_eq!(merged.is_zeroing(), earlier.is_zeroing() || later.is_zeroing());
        }
    }

    #[test]
    fn the_number_and_range_of_parts_are_bounded() {
        let merge_bytes = |count: usize| {
            (1..count).try_fold(build_patch(0..1, 1), |merged, index| {
                merged.merge(&build_patch(index..index + 1, 1))
            })
        };
        assert!(merge_bytes(MAX_PART_COUNT).is_some());
        assert!(merge_bytes(MAX_PART_COUNT + 1).is_none());
        assert!(!Patch::new(BLOCK_BYTES - 1, vec![0; 2].into()).is_well_formed());
        assert!(!Patch::new(0, Bytes::new()).is_well_formed());
    }
}
