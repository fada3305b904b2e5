//! What each block of a volume may hold.
//!
//! A volume's writes have increasing versions. Writes to one block may be in flight together and
//! take effect in any order. So an acknowledged write sets the block's minimum version to the lowest
//! version that was in flight to that block when the write was sent. A read must return at least the
//! minimum at the time that it was sent. Unlike a history, this takes one word for each written block.

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::pattern::Pattern;

/// The version that prefill writes. Version 0 stands for unknown data.
pub(super) const PREFILL_VERSION: u64 = 1;
/// Overlapping writes may interleave at multiples of this offset.
const ATOMIC_BYTES: u64 = 4096;

/// No run writes this often to one volume.
const MAX_VERSION_DISTANCE: u64 = 1 << 40;

/// Divides a volume into blocks of the request size.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Layout {
    pub offset: u64,
    pub block_size: u64,
}

impl Layout {
    pub fn get_offset(self, block: u64) -> u64 {
        self.offset + block * self.block_size
    }

    /// Splits a block into the ranges that are written atomically, as (offset, range in the block).
    fn split_block(self, block: u64) -> impl Iterator<Item = (u64, std::ops::Range<usize>)> {
        let (start, end) = (self.get_offset(block), self.get_offset(block + 1));
        (start / ATOMIC_BYTES..end.div_ceil(ATOMIC_BYTES)).map(move |index| {
            let (from, to) =
                ((index * ATOMIC_BYTES).max(start), ((index + 1) * ATOMIC_BYTES).min(end));
            (from, (from - start) as usize..(to - start) as usize)
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Update {
    Acknowledged {
        block: u64,
        min_version: u64,
    },
    /// The write may take effect at any time.
    Failed {
        version: u64,
    },
    Prefilled {
        block_count: u64,
    },
}

pub(super) struct VolumeModel {
    pattern: Pattern,
    layout: Layout,
    min_versions: FxHashMap<u64, u64>,
    failed_versions: FxHashSet<u64>,
    prefilled_count: u64,
}

impl VolumeModel {
    pub fn new(pattern: Pattern, layout: Layout) -> Self {
        let (min_versions, failed_versions) = Default::default();
        Self { pattern, layout, min_versions, failed_versions, prefilled_count: 0 }
    }

    pub fn apply(&mut self, update: Update) {
        match update {
            Update::Acknowledged { block, min_version } => {
                let entry = self.min_versions.entry(block).or_default();
                *entry = min_version.max(*entry);
            }
            Update::Failed { version } => drop(self.failed_versions.insert(version)),
            Update::Prefilled { block_count } => self.prefilled_count = block_count,
        }
    }

    /// 0 if the block's data is unknown.
    pub fn get_min_version(&self, block: u64) -> u64 {
        let default = if block < self.prefilled_count { PREFILL_VERSION } else { 0 };
        self.min_versions.get(&block).copied().unwrap_or(default)
    }

    /// The blocks whose data is known, in order.
    pub fn list_known_blocks(&self) -> impl Iterator<Item = u64> + Send + use<> {
        let written = self.min_versions.keys().copied();
        let mut written: Vec<u64> =
            written.filter(|&block| block >= self.prefilled_count).collect();
        written.sort_unstable();
        (0..self.prefilled_count).chain(written)
    }

    pub fn fill_block(&self, block: u64, version: u64, data: &mut [u8]) {
        for (offset, range) in self.layout.split_block(block) {
            self.pattern.fill(offset, version, &mut data[range]);
        }
    }

    pub fn verify_block(&self, block: u64, min_version: u64, data: &[u8]) -> Result<(), String> {
        for (offset, range) in self.layout.split_block(block) {
            let known_bits = u64::MAX >> (64 - 8 * range.len().min(8));
            let Some(version) = self.pattern.decode(offset, &data[range]) else {
                return Err(format!("offset {offset} holds data that no write produced"));
            };
            // A range of under 8 bytes holds only the low bytes of its version.
            let distance = version.wrapping_sub(min_version) & known_bits;
            let is_recent = distance <= MAX_VERSION_DISTANCE;
            if !is_recent
                && !self.failed_versions.iter().any(|failed| failed & known_bits == version)
            {
                return Err(format!(
                    "offset {offset} holds version {version}, expected {min_version} or later"
                ));
            }
        }
        Ok(())
    }
}
