//! The state changes that the WAL and the checkpoint record.

use std::ops::Range;

use bytes::Bytes;
use qvol_core::{
    BLOCK_BYTES, BLOCK_SIZE, BlockChecksum, BlockContent, BlockData, BlockRun, Checksums, Entry,
    Epoch, Layers, LogIndex, MAX_ENTRY_BLOCKS, MAX_VOLUME_BYTES, Operation, Progress, RecordKey,
    ReplicaId,
};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::{
    FileId, Side,
    import::table::{Summary, SyncedFiles, WriteCounts},
};

pub const MAX_BLOCK_COUNT: u64 = MAX_VOLUME_BYTES / BLOCK_BYTES;

/// Where a payload was written instead of the WAL. The order of the variants is part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Placement {
    /// Only a frame that the sparse engine wrote has a side.
    SideA,
    SideB,
    /// The address of its first block in the data files of the mapped layout.
    Address(u64),
}

impl Placement {
    pub fn get_side(self) -> Option<Side> {
        Side::BOTH.into_iter().find(|&side| self == side.into())
    }

    /// Returns the file, and the block in it, of a payload for `first_block` of `replica`.
    pub fn locate(self, replica: ReplicaId, first_block: u64) -> (FileId, u64) {
        match self {
            Self::SideA => (FileId::Blocks(replica, Side::A), first_block),
            Self::SideB => (FileId::Blocks(replica, Side::B), first_block),
            Self::Address(address) => FileId::locate_address(address),
        }
    }
}

impl From<Side> for Placement {
    fn from(side: Side) -> Self {
        [Self::SideA, Self::SideB][side as usize]
    }
}

/// The data of a [`Change`]. A frame stores `bytes` and `placement` apart from the mutation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Payload {
    pub checksums: Checksums,
    /// Empty only if `placement` is set and the data has not been read since a restart, or is bad.
    #[serde(skip)]
    pub bytes: Bytes,
    /// Set if the data was written straight to a file, bypassing the WAL.
    #[serde(skip)]
    pub placement: Option<Placement>,
    /// Some of `bytes` failed their checksums when they were read from a frame.
    #[serde(skip)]
    pub is_damaged: bool,
}

impl Payload {
    pub fn get_length(&self) -> usize {
        self.checksums.len() * BLOCK_SIZE
    }

    pub fn is_intact(&self) -> bool {
        let mut blocks = self.bytes.chunks(BLOCK_SIZE);
        self.checksums.iter().all(|it| blocks.next().is_some_and(|block| it.is_matched_by(block)))
    }
}

/// Makes `block`, whose content is unknown, fail `checksum`. Then the loss is stored with its bytes.
pub fn invalidate_block(block: &mut [u8], checksum: BlockChecksum) {
    while checksum.is_matched_by(block) {
        block[0] = block[0].wrapping_add(1);
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ChangeContent {
    Data(Payload),
    Zero { block_count: u64 },
    Corrupt { block_count: u64 },
}

/// A new version of consecutive blocks: a log entry or a repair.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change {
    pub first_block: u64,
    pub version: LogIndex,
    pub content: ChangeContent,
}

impl Change {
    /// Returns the changed blocks that lie within the largest possible volume.
    pub fn get_blocks(&self) -> Range<u64> {
        let block_count = match &self.content {
            ChangeContent::Data(payload) => payload.checksums.len() as u64,
            ChangeContent::Zero { block_count } | ChangeContent::Corrupt { block_count } => {
                *block_count
            }
        };
        let end = self.first_block.saturating_add(block_count);
        self.first_block.min(MAX_BLOCK_COUNT)..end.min(MAX_BLOCK_COUNT)
    }

    pub fn get_payload(&self) -> Option<&Payload> {
        match &self.content {
            ChangeContent::Data(payload) => Some(payload),
            _ => None,
        }
    }

    pub fn get_placement(&self) -> Option<Placement> {
        self.get_payload()?.placement
    }

    pub fn get_payload_mut(&mut self) -> Option<&mut Payload> {
        match &mut self.content {
            ChangeContent::Data(payload) => Some(payload),
            _ => None,
        }
    }

    pub fn to_entry(&self, epoch: Epoch) -> Entry {
        let first_block = self.first_block;
        let operation = match self.content.clone() {
            ChangeContent::Data(Payload { bytes, checksums, is_damaged, .. }) => {
                let bytes = if is_damaged { Bytes::new() } else { bytes };
                Operation::Write { first_block, data: BlockData { bytes, checksums } }
            }
            ChangeContent::Zero { block_count } | ChangeContent::Corrupt { block_count } => {
                Operation::Zero { first_block, block_count }
            }
        };
        Entry { epoch, index: self.version, operation }
    }
}

impl From<BlockData> for ChangeContent {
    fn from(BlockData { bytes, checksums }: BlockData) -> Self {
        Self::Data(Payload { checksums, bytes, placement: None, is_damaged: false })
    }
}

impl From<Entry> for Change {
    fn from(entry: Entry) -> Self {
        let (first_block, content) = match entry.operation {
            Operation::Write { first_block, data } => (first_block, data.into()),
            Operation::Zero { first_block, block_count } => {
                (first_block, ChangeContent::Zero { block_count })
            }
        };
        Self { first_block, version: entry.index, content }
    }
}

impl From<BlockRun> for Change {
    fn from(BlockRun { first_block, block_count, version, content }: BlockRun) -> Self {
        let content = match content {
            BlockContent::Data(data) => data.into(),
            BlockContent::Zero => ChangeContent::Zero { block_count },
            BlockContent::Corrupt | BlockContent::Unreadable => {
                ChangeContent::Corrupt { block_count }
            }
        };
        Self { first_block, version, content }
    }
}

/// Makes each [`MAX_ENTRY_BLOCKS`] of data a change of its own, so that any WAL can hold it.
pub fn split_repairs(runs: Vec<BlockRun>) -> impl Iterator<Item = Change> {
    runs.into_iter().filter(|run| run.version > 0).flat_map(|run| {
        let blocks = run.get_blocks();
        let step = if run.get_payload_bytes() == 0 { u64::MAX } else { MAX_ENTRY_BLOCKS };
        (blocks.clone().step_by(step as usize))
            .map(move |start| run.slice(start..start.saturating_add(step).min(blocks.end)).into())
    })
}

/// Returns the mutations that damage each replica of `defects`, which may be newer than the checkpoint.
pub fn build_damage_mutations(defects: Vec<(ReplicaId, String)>) -> Vec<Mutation> {
    let build_pair = |(id, reason)| {
        [ReplicaMutation::Create, ReplicaMutation::MarkDamaged(reason)]
            .map(|mutation| Mutation::Replica(id, mutation))
    };
    defects.into_iter().flat_map(build_pair).collect()
}

/// The order of the variants, here and below, is part of the on-disk format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Mutation {
    PutRecord(RecordKey, Bytes),
    DeleteRecord(RecordKey),
    Replica(ReplicaId, ReplicaMutation),
    /// Only in a checkpoint of the mapped layout, which decodes it.
    RestoreLayout(Bytes),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ReplicaMutation {
    Create,
    Delete,
    MarkDamaged(String),
    ClearDamage,
    Append(Epoch, Change),
    DropEntry(LogIndex),
    Commit(LogIndex),
    Repair(Change),
    MarkComplete(LogIndex),
    /// Only in a checkpoint.
    RestoreProgress(Box<Progress>),
    /// Only in a checkpoint.
    RestoreSummary(Box<Summary>),
    /// Only in a checkpoint of the sparse layout. It has no effect.
    RestoreUnusedBlocks(Box<[RangeSet<u64>; 2]>),
    /// Only in a checkpoint.
    RestoreSyncedFiles(SyncedFiles),
    /// It has no effect.
    RaiseMaxVersion(LogIndex),
    /// Only in a checkpoint. See [`qvol_core::Storage::has_mutation_gap`].
    RestoreMutationGap,
    /// Only in a checkpoint of the sparse layout. It has no effect.
    RestoreUnexaminedBlocks(Box<RangeSet<u64>>),
    /// See [`qvol_core::Storage::end_salvage`].
    EndSalvage,
    /// Only in a checkpoint.
    RestoreWriteCounts(WriteCounts),
    /// Only in a checkpoint. See [`qvol_core::Storage::get_last_committed_entry`].
    RestoreLastCommittedEntry(Epoch, LogIndex),
    /// All blocks before this one are copied from the sparse files.
    AdvanceImport(u64),
    /// Never in a checkpoint, which stores the layers with the root.
    SetLayers(Box<Layers>),
}

impl Mutation {
    /// Returns the replica that is damaged if the mutation is lost.
    pub fn get_replica(&self) -> Option<ReplicaId> {
        match self {
            Self::PutRecord(RecordKey::Replica(replica) | RecordKey::Image(replica), _)
            | Self::DeleteRecord(RecordKey::Replica(replica) | RecordKey::Image(replica))
            | Self::Replica(replica, _) => Some(*replica),
            _ => None,
        }
    }

    pub fn get_change(&self) -> Option<&Change> {
        use ReplicaMutation::{Append, Repair};
        match self {
            Self::Replica(_, Append(_, change) | Repair(change)) => Some(change),
            _ => None,
        }
    }

    pub fn get_payload_mut(&mut self) -> Option<&mut Payload> {
        use ReplicaMutation::{Append, Repair};
        match self {
            Self::Replica(_, Append(_, change) | Repair(change)) => change.get_payload_mut(),
            _ => None,
        }
    }
}
