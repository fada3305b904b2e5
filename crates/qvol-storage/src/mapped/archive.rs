//! Keeps the tombstones out of the checkpoint, which would otherwise hold thousands.
//!
//! They are divided into buckets by their ids. Each bucket is a range of blocks of a replica that
//! only the engine knows, so it is stored, verified and freed like any other data.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use bytes::Bytes;
use qvol_core::{
    BLOCK_BYTES, BLOCK_SIZE, BlockContent, BlockData, BlockRun, LogIndex, RecordKey, ReplicaId,
    VolumeId,
};

use super::{
    map::{Map, Subtree, update::Node},
    replica::Replica,
    run::{Content, Run},
};
use crate::{
    Buffer, Disk, DiskError, FileId,
    blocking::read_sectors,
    mutation::{MAX_BLOCK_COUNT, Mutation, split_repairs},
    replica_log::{Generation, ReplicaState},
};

/// Real ids are random.
pub const ARCHIVE_ID: ReplicaId = ReplicaId(u64::MAX);

const BUCKET_BITS: u32 = 10;
const BUCKET_BLOCKS: u64 = MAX_BLOCK_COUNT >> BUCKET_BITS;
/// Each half of a bucket's range starts with a copy of it.
const COPY_BLOCKS: u64 = BUCKET_BLOCKS / 2;
/// Bounds what one checkpoint encodes and writes. The remaining changes stay in the checkpoint.
const MAX_STORED_BLOCK_COUNT: u64 = 512;

type Records = BTreeMap<RecordKey, Bytes>;

fn get_bucket_ids(bucket: u64) -> RangeInclusive<VolumeId> {
    let first = bucket << (u64::BITS - BUCKET_BITS);
    VolumeId(first)..=VolumeId(first | u64::MAX >> BUCKET_BITS)
}

fn get_id(key: &RecordKey) -> Option<VolumeId> {
    if let RecordKey::Tombstone(id) = key { Some(*id) } else { None }
}

fn list_tombstones(
    records: &Records,
    ids: RangeInclusive<VolumeId>,
) -> impl Iterator<Item = (&RecordKey, &Bytes)> {
    records.range(RecordKey::Tombstone(*ids.start())..=RecordKey::Tombstone(*ids.end()))
}

pub struct Archive {
    replica: Replica,
    /// The tombstones that may differ from their buckets.
    pending_ids: BTreeSet<VolumeId>,
    /// The tombstones that the buckets hold. The deletion of another leaves nothing to override.
    archived_ids: BTreeSet<VolumeId>,
    /// Buckets take turns, so that each gathers changes for as long as possible.
    next_id: VolumeId,
    version: LogIndex,
}

impl Archive {
    pub fn new(root: Subtree) -> Self {
        let mut replica = Replica::new(ARCHIVE_ID);
        replica.root = Subtree { replica: ARCHIVE_ID, ..root };
        let (pending_ids, archived_ids, next_id) = Default::default();
        Self { replica, pending_ids, archived_ids, next_id, version: root.pointer.max_version }
    }

    pub fn get_replica(&self) -> &Replica {
        &self.replica
    }

    pub fn get_replica_mut(&mut self) -> &mut Replica {
        &mut self.replica
    }

    pub fn has_pending_changes(&self) -> bool {
        !self.pending_ids.is_empty()
    }

    /// Follows a put.
    pub fn record_change(&mut self, key: RecordKey) {
        self.pending_ids.extend(get_id(&key));
    }

    pub fn record_deletion(&mut self, key: RecordKey) {
        match get_id(&key) {
            Some(id) if !self.archived_ids.contains(&id) => _ = self.pending_ids.remove(&id),
            _ => self.record_change(key),
        }
    }

    /// Follows a start, which read the tombstones `archived` and replayed to `records`.
    pub fn record_differences(&mut self, archived: &Records, records: &Records) {
        self.archived_ids = archived.keys().filter_map(get_id).collect();
        for key in archived.keys().chain(records.keys()) {
            if archived.get(key) != records.get(key) {
                self.record_change(*key);
            }
        }
    }

    /// Has `generation`, which is being closed, write some buckets. Returns their block count.
    pub fn store_buckets(&mut self, records: &Records, generation: Generation) -> u64 {
        let mut total_count = 0;
        while total_count < MAX_STORED_BLOCK_COUNT {
            let mut ids = self.pending_ids.range(self.next_id..).chain(&self.pending_ids);
            let Some(id) = ids.next() else { break };
            let bucket = id.0 >> (u64::BITS - BUCKET_BITS);
            let ids = get_bucket_ids(bucket);
            self.next_id = VolumeId(ids.end().0.wrapping_add(1));
            self.pending_ids.extract_if(ids.clone(), |_| true).for_each(drop);
            self.archived_ids.extract_if(ids.clone(), |_| true).for_each(drop);

            let tombstones = Vec::from_iter(list_tombstones(records, ids));
            self.archived_ids.extend(tombstones.iter().filter_map(|(key, _)| get_id(key)));
            let encoded =
                postcard::to_stdvec(&tombstones).expect("writing to a vector cannot fail");
            let mut buffer = Buffer::new(encoded.len().next_multiple_of(BLOCK_SIZE));
            buffer[..encoded.len()].copy_from_slice(&encoded);
            let data = BlockData::new(buffer.freeze());
            self.version += 1;
            let (first_block, block_count, version) =
                (bucket * BUCKET_BLOCKS, data.get_block_count(), self.version);
            let discard = BlockRun {
                first_block,
                block_count: BUCKET_BLOCKS,
                version,
                content: BlockContent::Zero,
            };
            let writes = [first_block, first_block + COPY_BLOCKS].map(|first_block| BlockRun {
                first_block,
                block_count,
                version,
                content: BlockContent::Data(data.clone()),
            });
            let runs =
                [discard].into_iter().chain(writes.into_iter().filter(|_| !tombstones.is_empty()));
            split_repairs(runs.collect())
                .for_each(|change| self.replica.insert_change(change, generation));
            if !tombstones.is_empty() {
                total_count += 2 * block_count;
            }
        }
        total_count
    }

    /// Returns the mutations that make `records` of the buckets, and the ids that they override.
    pub fn list_unarchived(&self, records: &Records) -> (Vec<Mutation>, Vec<VolumeId>) {
        let pending = (self.pending_ids.iter())
            .filter_map(|id| records.get_key_value(&RecordKey::Tombstone(*id)));
        let others = records.iter().take_while(|(key, _)| !matches!(key, RecordKey::Tombstone(_)));
        let later = records
            .iter()
            .rev()
            .take_while(|(key, _)| **key > RecordKey::Tombstone(VolumeId(u64::MAX)));
        let all = others.chain(pending).chain(later);
        let mutations = all.map(|(key, value)| Mutation::PutRecord(*key, value.clone())).collect();
        (mutations, self.pending_ids.iter().copied().collect())
    }

    /// Reads all buckets. This blocks. As in the WAL, a lost tombstone puts no replica in doubt.
    pub fn read_tombstones(&self, disk: &mut impl Disk, map: &Map) -> Result<Records, DiskError> {
        let (mut subtrees, mut runs, mut is_intact) = (vec![self.replica.root], Vec::new(), true);
        while let Some(subtree) = subtrees.pop() {
            let Some(id) = subtree.pointer.page else { continue };
            match map
                .read_copies(disk, &subtree, id)?
                .pop()
                .map(|bytes| Node::decode(subtree.level, &bytes))
            {
                Some(Node::Leaf(more)) => runs.extend(more.decode_runs()),
                Some(Node::Interior(children)) => {
                    subtrees
                        .extend(children.into_iter().rev().map(|child| subtree.get_child(child)));
                }
                None => is_intact = false,
            }
        }
        runs.retain(|run| run.content != Content::Zero);
        let mut records = Records::new();
        for runs in runs.chunk_by(|left, right| {
            left.blocks.end == right.blocks.start && left.version == right.version
        }) {
            let bytes = read_bucket(disk, runs)?;
            match bytes
                .and_then(|bytes| postcard::from_bytes::<Vec<(RecordKey, Bytes)>>(&bytes).ok())
            {
                Some(tombstones) => records.extend(tombstones),
                None => is_intact = false,
            }
        }
        if !is_intact {
            tracing::error!("a copy of some tombstones of deleted volumes is unreadable");
        }
        Ok(records)
    }
}

/// Returns the data of the adjacent `runs`, if they start a copy of a bucket and are intact.
fn read_bucket(disk: &mut impl Disk, runs: &[Run]) -> Result<Option<Vec<u8>>, DiskError> {
    let mut bytes = Vec::new();
    for run in runs {
        let Content::Data { address: Some(address), checksums, .. } = &run.content else {
            return Ok(None);
        };
        let (file, index) = FileId::locate_address(*address);
        let (data, unreadable_ranges) = read_sectors(
            disk,
            file,
            index * BLOCK_BYTES,
            Buffer::new(checksums.len() * BLOCK_SIZE),
        )?;
        let mut blocks = data.chunks(BLOCK_SIZE).zip(checksums);
        if !unreadable_ranges.is_empty() || !blocks.all(|(block, it)| it.is_matched_by(block)) {
            return Ok(None);
        }
        bytes.extend_from_slice(&data);
    }
    Ok(runs[0].blocks.start.is_multiple_of(COPY_BLOCKS).then_some(bytes))
}
