//! Compares the versions and checksums of two replicas, while both take writes.

use std::{
    collections::BTreeSet,
    ops::{Range, RangeInclusive},
};

use rangemap::{RangeMap, RangeSet};
use serde::{Deserialize, Serialize};

use crate::{BLOCK_SIZE, BlockChecksum, BlockContent, BlockRun, LIVE_CUT, LogIndex};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum ContentDigest {
    Checksum(BlockChecksum),
    /// See [`BlockRun::is_unconfirmed`].
    Unconfirmed {
        checksum: BlockChecksum,
        is_second_hand: bool,
    },
    Zero,
    Corrupt,
    Unreadable,
}

impl ContentDigest {
    fn new(stored: BlockChecksum, block: &[u8]) -> Self {
        // Equal legacy checksums do not show equal data.
        let checksum = if stored.is_legacy() { BlockChecksum::compute(block) } else { stored };
        match stored.needs_confirmation(block) {
            true => {
                Self::Unconfirmed { checksum, is_second_hand: stored == stored.to_second_hand() }
            }
            false => Self::Checksum(checksum),
        }
    }

    fn get_checksum(self) -> Option<BlockChecksum> {
        match self {
            Self::Checksum(checksum) | Self::Unconfirmed { checksum, .. } => Some(checksum),
            Self::Zero | Self::Corrupt | Self::Unreadable => None,
        }
    }

    fn is_corrupt(self) -> bool {
        matches!(self, Self::Corrupt | Self::Unreadable)
    }
}

/// What another replica's copy says about an unconfirmed block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Testimony {
    /// It has the same data, and a checksum that proves it.
    Confirmation,
    /// It has the same data, also unconfirmed, from the write itself.
    Independent,
    /// It has the same data, from another unconfirmed copy.
    SecondHand,
    Contradiction,
    /// It has another version, or this one fails its checksum.
    NoCopy,
    /// It is silent, or the read failed.
    Unknown,
}

type BlockDigest = (LogIndex, ContentDigest);

/// What a replica holds in a range of blocks, without the data.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VersionList {
    blocks: Range<u64>,
    /// From before the blocks were read, so they reflect every write through it.
    complete_index: LogIndex,
    /// Those of different layers overlap.
    digests: Vec<(Range<u64>, BlockDigest)>,
    /// See [`crate::ReplicaReply::QueryResult`].
    pub(crate) snapshot_sequence: Option<u64>,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Differences {
    /// One replica lacks a version, although it claims to be complete through that version.
    pub outdated: RangeSet<u64>,
    /// The versions are equal, and the data is not.
    pub conflicting: RangeSet<u64>,
    /// The same, but one copy is unconfirmed, so the controller can decide.
    pub unconfirmed: RangeSet<u64>,
    /// The first list's copy is corrupt, and the other has that version. It has a repair of its own.
    pub repairable: RangeSet<u64>,
}

impl Differences {
    pub fn find_first_block(&self) -> Option<u64> {
        let Self { outdated, conflicting, unconfirmed, repairable } = self;
        let sets = [outdated, conflicting, unconfirmed, repairable];
        sets.into_iter().filter_map(|set| Some(set.first()?.start)).min()
    }
}

impl VersionList {
    /// `runs` are all written blocks among `blocks`.
    pub(crate) fn new(blocks: Range<u64>, complete_index: LogIndex, runs: &[BlockRun]) -> Self {
        let mut digests = Vec::new();
        for run in runs {
            let mut push_digest = |blocks, content| digests.push((blocks, (run.version, content)));
            match &run.content {
                BlockContent::Data(data) => {
                    let contents = data.checksums.iter().zip(data.bytes.chunks(BLOCK_SIZE));
                    for (block, (&stored, bytes)) in run.get_blocks().zip(contents) {
                        push_digest(block..block + 1, ContentDigest::new(stored, bytes));
                    }
                }
                BlockContent::Zero => push_digest(run.get_blocks(), ContentDigest::Zero),
                BlockContent::Corrupt => push_digest(run.get_blocks(), ContentDigest::Corrupt),
                BlockContent::Unreadable => {
                    push_digest(run.get_blocks(), ContentDigest::Unreadable)
                }
            }
        }
        Self { blocks, complete_index, digests, snapshot_sequence: None }
    }

    pub(crate) fn get_blocks(&self) -> Range<u64> {
        self.blocks.clone()
    }

    pub(crate) fn get_complete_index(&self) -> LogIndex {
        self.complete_index
    }

    pub(crate) fn find_corrupt_block(&self) -> Option<u64> {
        let corrupt = self.digests.iter().find(|(_, (_, digest))| digest.is_corrupt());
        corrupt.map(|(blocks, _)| blocks.start)
    }

    /// `own` is one unconfirmed block.
    pub(crate) fn get_testimony(&self, own: &BlockRun) -> Testimony {
        let block = own.first_block;
        let is_copy = |(blocks, (version, _)): &&(Range<u64>, BlockDigest)| {
            *version == own.version && blocks.contains(&block)
        };
        let own_checksum = own.get_data().map(|data| BlockChecksum::compute(&data.bytes));
        match self.digests.iter().find(is_copy) {
            _ if !self.blocks.contains(&block) => Testimony::Unknown,
            Some(&(_, (_, digest))) => match digest {
                ContentDigest::Unreadable => Testimony::Unknown,
                ContentDigest::Corrupt => Testimony::NoCopy,
                _ if digest.get_checksum() != own_checksum => Testimony::Contradiction,
                ContentDigest::Unconfirmed { is_second_hand: true, .. } => Testimony::SecondHand,
                ContentDigest::Unconfirmed { .. } => Testimony::Independent,
                ContentDigest::Checksum(_) | ContentDigest::Zero => Testimony::Confirmation,
            },
            None => Testimony::NoCopy,
        }
    }

    pub(crate) fn estimate_bytes(&self) -> usize {
        16 * self.digests.len()
    }

    /// Compares the blocks that both lists cover, in a volume without snapshots.
    pub(crate) fn find_differences(&self, other: &Self) -> Differences {
        self.find_layer_differences(other, 1..=LIVE_CUT)
    }

    /// Compares the blocks that both lists cover, in the layer that spans `versions`.
    pub(crate) fn find_layer_differences(
        &self,
        other: &Self,
        versions: RangeInclusive<LogIndex>,
    ) -> Differences {
        let start = self.blocks.start.max(other.blocks.start);
        let end = self.blocks.end.min(other.blocks.end);
        let [own_digests, other_digests] = [self, other].map(|list| {
            let digests = list
                .digests
                .iter()
                .filter(|(blocks, (version, _))| !blocks.is_empty() && versions.contains(version));
            RangeMap::from_iter(digests.cloned())
        });
        let ranges = own_digests.iter().chain(other_digests.iter()).map(|(blocks, _)| blocks);
        let bounds = ranges.flat_map(|blocks| [blocks.start, blocks.end]).chain([end]);
        let bounds = BTreeSet::from_iter(bounds.filter(|bound| (start..=end).contains(bound)));

        let mut differences = Differences::default();
        for (first_block, end_block) in bounds.iter().zip(bounds.iter().skip(1)) {
            let [(own_version, own_content), (other_version, other_content)] =
                [&own_digests, &other_digests]
                    .map(|digests| *digests.get(first_block).unwrap_or(&(0, ContentDigest::Zero)));
            let contents = [own_content, other_content];
            if own_content.is_corrupt()
                && !other_content.is_corrupt()
                && other_version >= own_version
            {
                differences.repairable.insert(*first_block..*end_block);
            }
            // Without a version, a block shows a lower layer.
            let may_show_data = *versions.start() > 1 && own_version.min(other_version) == 0;
            if (contents == [ContentDigest::Zero; 2] && !may_show_data)
                || contents.iter().any(|it| it.is_corrupt())
            {
                continue;
            }
            let older = if own_version < other_version { self } else { other };
            if own_version == other_version
                && own_content.get_checksum() != other_content.get_checksum()
            {
                let is_unconfirmed = |it: &_| matches!(it, ContentDigest::Unconfirmed { .. });
                match contents.iter().any(is_unconfirmed) {
                    true => differences.unconfirmed.insert(*first_block..*end_block),
                    false => differences.conflicting.insert(*first_block..*end_block),
                }
            } else if own_version != other_version
                && own_version.max(other_version) <= older.complete_index
            {
                differences.outdated.insert(*first_block..*end_block);
            }
        }
        differences
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BlockData;

    /// Takes (block, version, byte) for each written block, where the byte 0 means a discard.
    fn build_list(complete_index: LogIndex, blocks: &[(u64, LogIndex, u8)]) -> VersionList {
        let runs = blocks.iter().map(|&(first_block, version, byte)| {
            let data = BlockContent::Data(BlockData::new(vec![byte; BLOCK_SIZE].into()));
            let content = if byte == 0 { BlockContent::Zero } else { data };
            BlockRun { first_block, block_count: 1, version, content }
        });
        VersionList::new(0..8, complete_index, &Vec::from_iter(runs))
    }

    #[test]
    fn different_blocks_with_one_legacy_checksum_conflict() {
        let [left, right] = [1, 2].map(|byte| {
            let checksums = vec![BlockChecksum::compute_legacy(&[])].into();
            let data = BlockData { bytes: vec![byte; BLOCK_SIZE].into(), checksums };
            let content = BlockContent::Data(data);
            let run = BlockRun { first_block: 0, block_count: 1, version: 1, content };
            VersionList::new(0..8, 1, &[run])
        });
        assert_eq!(left.find_differences(&right).conflicting, RangeSet::from_iter(Some(0..1)));
    }

    #[test]
    fn layers_are_compared_separately_and_a_missing_discard_differs_above_the_first() {
        let whole = build_list(9, &[(0, 1, 1), (0, 6, 2), (1, 2, 1), (1, 7, 0), (2, 3, 0)]);
        let other = build_list(9, &[(0, 6, 2), (1, 2, 1)]);
        let find_outdated = |versions| whole.find_layer_differences(&other, versions).outdated;
        assert_eq!(find_outdated(1..=5), RangeSet::from_iter(Some(0..1)));
        assert_eq!(find_outdated(6..=LIVE_CUT), RangeSet::from_iter(Some(1..2)));
    }

    #[test]
    fn only_a_version_that_a_replica_claims_and_lacks_is_a_difference() {
        let newer =
            build_list(9, &[(0, 1, 1), (1, 5, 2), (2, 6, 3), (3, 4, 0), (5, 3, 1), (7, 2, 4)]);
        let older = build_list(5, &[(0, 1, 1), (1, 2, 1), (2, 2, 1), (3, 2, 1), (5, 3, 2)]);
        let expected = Differences {
            outdated: RangeSet::from_iter([1..2, 3..4, 7..8]),
            conflicting: RangeSet::from_iter(Some(5..6)),
            ..Differences::default()
        };
        assert_eq!(older.find_differences(&newer), expected);
        assert_eq!(newer.find_differences(&older), expected);
        let prefix = VersionList { blocks: 0..1, ..older };
        assert_eq!(prefix.find_differences(&newer), Differences::default());
    }
}
