//! The checksums of guest blocks and of metadata.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use twox_hash::XxHash3_64;

/// Returns the CRC32C of `bytes`. It is not for guest data: a CRC is linear, so all blocks that
/// end with their own CRC32C have the same one.
pub fn compute_checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// The checksum of a block: a value in the low 32 bits, and its kind above them. So a bare CRC32C,
/// as data directory versions 1 to 3 store it, decodes as one, and only its own algorithm verifies it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BlockChecksum(u64);

/// One for each block. A small write is copied to three replicas without an allocation.
pub type Checksums = SmallVec<[BlockChecksum; 2]>;

impl BlockChecksum {
    const CRC32C: u8 = 0;
    /// The low 32 bits of the 64-bit XXH3.
    const XXH3: u8 = 1;
    /// See [`crate::Operation::is_unconfirmed`].
    const UNCONFIRMED_CRC32C: u8 = 2;
    /// Of any other write in a last WAL batch of version 1. Reads compare its copies; a takeover does not.
    const UNPROVEN_CRC32C: u8 = 3;
    /// Of an unconfirmed block that a resync or a repair has copied. It is no evidence beside its source.
    const SECOND_HAND_CRC32C: u8 = 4;

    pub fn compute(block: &[u8]) -> Self {
        Self::from_parts(Self::XXH3, XxHash3_64::oneshot(block) as u32)
    }

    /// Returns the checksum that `block` has in data directory versions 1 to 3.
    pub fn compute_legacy(block: &[u8]) -> Self {
        Self::from_parts(Self::CRC32C, compute_checksum(block))
    }

    pub fn from_parts(kind: u8, value: u32) -> Self {
        Self(u64::from(kind) << u32::BITS | u64::from(value))
    }

    /// Returns the kind and the value.
    pub fn to_parts(self) -> (u8, u32) {
        ((self.0 >> u32::BITS) as u8, self.0 as u32)
    }

    pub fn is_matched_by(self, block: &[u8]) -> bool {
        let compute = if self.is_legacy() { Self::compute_legacy } else { Self::compute };
        compute(block) == self.to_confirmed()
    }

    pub fn is_legacy(self) -> bool {
        self.0 >> u32::BITS != u64::from(Self::XXH3)
    }

    /// `self` must be a legacy checksum.
    pub fn to_unconfirmed(self) -> Self {
        Self::from_parts(Self::UNCONFIRMED_CRC32C, self.0 as u32)
    }

    /// `self` must be a legacy checksum.
    pub fn to_unproven(self) -> Self {
        Self::from_parts(Self::UNPROVEN_CRC32C, self.0 as u32)
    }

    /// `self` must be a legacy checksum.
    pub(crate) fn to_second_hand(self) -> Self {
        Self::from_parts(Self::SECOND_HAND_CRC32C, self.0 as u32)
    }

    /// Whether only other copies can show that `block`, which matches, is intact.
    pub(crate) fn needs_confirmation(self, block: &[u8]) -> bool {
        self.is_legacy() && (self != self.to_confirmed() || block == [0; crate::BLOCK_SIZE])
    }

    pub(crate) fn to_confirmed(self) -> Self {
        Self::from_parts(if self.is_legacy() { Self::CRC32C } else { Self::XXH3 }, self.0 as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BLOCK_SIZE;

    #[test]
    fn checksum_is_verified_only_by_its_own_algorithm() {
        let block = [7; BLOCK_SIZE];
        let checksums = [BlockChecksum::compute(&block), BlockChecksum::compute_legacy(&block)];
        for (kind, own_value) in checksums.map(BlockChecksum::to_parts) {
            for (_, value) in checksums.map(BlockChecksum::to_parts) {
                let is_matched = BlockChecksum::from_parts(kind, value).is_matched_by(&block);
                assert_eq!(is_matched, value == own_value);
            }
        }
    }
}
