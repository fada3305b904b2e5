//! The plainest implementation of [`Storage`]. It is the reference that the engine is tested against,
//! and the empty disk of a standalone frontend.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use rangemap::{RangeMap, RangeSet};

use crate::{
    BLOCK_BYTES, BlockContent, BlockRun, Difference, DiskSpace, Entry, Epoch, Extent, LIVE_CUT,
    Layers, LogIndex, Progress, Query, QueryResult, RecordKey, ReplicaId, Storage, StorageError,
    StorageEvent, WalPosition,
};

/// A block's version and content. Data is a single block, so only the other kinds span a range.
type BlockValue = (LogIndex, BlockContent);

/// At most one version of each block.
#[derive(Clone, Debug, Default, Hash)]
struct BlockMap {
    blocks: RangeMap<u64, BlockValue>,
}

#[derive(Clone, Debug, Default, Hash)]
struct MemoryReplica {
    progress: Progress,
    tail: BTreeMap<LogIndex, Entry>,
    layers: Layers,
    /// By the index of their layer.
    maps: BTreeMap<usize, BlockMap>,
}

impl BlockMap {
    /// Returns runs that cover `blocks`, lazily. A run of data is a single block.
    fn get_runs(&self, blocks: Range<u64>) -> impl Iterator<Item = BlockRun> + '_ {
        let mut first_block = blocks.start;
        std::iter::from_fn(move || {
            let rest = first_block..blocks.end;
            if rest.is_empty() {
                return None;
            }
            let (end, (version, content)) = match self.blocks.overlapping(&rest).next() {
                Some((range, _)) if range.start > rest.start => {
                    (range.start, (0, BlockContent::Zero))
                }
                Some((_, value @ (_, BlockContent::Data(_)))) => (rest.start + 1, value.clone()),
                Some((range, value)) => (range.end.min(rest.end), value.clone()),
                None => (rest.end, (0, BlockContent::Zero)),
            };
            first_block = end;
            Some(BlockRun {
                first_block: rest.start,
                block_count: end - rest.start,
                version,
                content,
            })
        })
    }

    fn store_run(&mut self, run: &BlockRun) {
        let is_replaced = |old: &BlockRun| {
            old.version < run.version || (old.version == run.version && !run.is_corrupt())
        };
        let replaced: Vec<BlockRun> = self.get_runs(run.get_blocks()).filter(is_replaced).collect();
        for blocks in replaced.iter().map(BlockRun::get_blocks) {
            if run.get_payload_bytes() == 0 {
                self.blocks.insert(blocks, (run.version, run.content.clone()));
                continue;
            }
            for block in blocks {
                self.blocks
                    .insert(block..block + 1, (run.version, run.slice(block..block + 1).content));
            }
        }
    }
}

impl MemoryReplica {
    fn store_run(&mut self, run: &BlockRun) {
        if let Some(layer) = self.layers.find_layer(run.version) {
            self.maps.entry(layer).or_default().store_run(run);
        }
    }

    fn set_layers(&mut self, layers: Layers) {
        self.layers = layers;
        for map in std::mem::take(&mut self.maps).into_values() {
            map.get_runs(0..u64::MAX)
                .filter(|run| run.version > 0)
                .for_each(|run| self.store_run(&run));
        }
    }

    /// Divides `blocks` into segments in which no layer changes its value, lazily. Returns each with
    /// its written versions, in ascending order.
    fn list_segments(
        &self,
        mut blocks: Range<u64>,
    ) -> impl Iterator<Item = (Range<u64>, Vec<BlockRun>)> {
        std::iter::from_fn(move || {
            if blocks.is_empty() {
                return None;
            }
            let first_runs =
                self.maps.values().filter_map(|map| map.get_runs(blocks.clone()).next());
            let mut runs = Vec::from_iter(first_runs);
            let end = runs.iter().map(|run| run.get_blocks().end).fold(blocks.end, u64::min);
            let segment = std::mem::replace(&mut blocks.start, end)..end;
            runs.retain(|run| run.version > 0);
            runs.iter_mut().for_each(|run| run.block_count = end - segment.start);
            Some((segment, runs))
        })
    }

    /// Returns runs that cover `blocks`, with the versions that are visible at `cut`.
    fn list_visible_runs(
        &self,
        blocks: Range<u64>,
        cut: LogIndex,
    ) -> impl Iterator<Item = BlockRun> {
        self.list_segments(blocks).map(move |(segment, runs)| {
            let visible = runs.into_iter().rfind(|run| self.layers.is_visible(run.version, cut));
            visible.unwrap_or(BlockRun {
                first_block: segment.start,
                block_count: segment.end - segment.start,
                version: 0,
                content: BlockContent::Zero,
            })
        })
    }

    fn find_changes(
        &self,
        blocks: Range<u64>,
        excluded_versions: &RangeSet<LogIndex>,
        max_bytes: u32,
        omits_data: bool,
    ) -> QueryResult {
        let mut runs = Vec::new();
        let mut total_bytes = 0;
        for (segment, segment_runs) in self.list_segments(blocks.clone()) {
            if total_bytes >= max_bytes as usize && !runs.is_empty() {
                return QueryResult::Changes { runs, next_block: segment.start };
            }
            for run in segment_runs {
                let is_omitted = omits_data && run.get_payload_bytes() > 0;
                if !excluded_versions.contains(&run.version) && !is_omitted {
                    total_bytes += run.get_payload_bytes();
                    runs.push(run);
                }
            }
        }
        QueryResult::Changes { runs, next_block: blocks.end }
    }

    fn evaluate_query(&self, query: &Query) -> QueryResult {
        let blocks = query.get_blocks();
        let runs = self.list_visible_runs(blocks.clone(), query.get_cut());
        let to_extent = |run: BlockRun| Extent {
            length: run.block_count * BLOCK_BYTES,
            is_zero: run.content == BlockContent::Zero,
        };
        match query {
            Query::Blocks(_) | Query::BlocksAt { .. } => QueryResult::Blocks(runs.collect()),
            Query::Extents(_) | Query::ExtentsAt { .. } => {
                QueryResult::Extents(runs.map(to_extent).collect())
            }
            Query::LiveLayerExtents(_) => {
                let empty_map = BlockMap::default();
                let map =
                    self.maps.get(&self.layers.locate_version(LIVE_CUT)).unwrap_or(&empty_map);
                QueryResult::Extents(map.get_runs(blocks).map(to_extent).collect())
            }
            Query::Changes { excluded_versions, max_bytes, omits_data, .. } => {
                self.find_changes(blocks, excluded_versions, *max_bytes, *omits_data)
            }
            Query::Differences { base_cut, .. } => {
                let mut differences = Vec::new();
                for run in runs.filter(|run| run.version > *base_cut) {
                    let is_zero = run.content == BlockContent::Zero;
                    Difference { blocks: run.get_blocks(), is_zero }.append_to(&mut differences);
                }
                QueryResult::Differences { differences, next_block: blocks.end }
            }
        }
    }
}

/// A sync completes at the next [`Storage::complete`] or [`Storage::submit`], and nothing is ever lost.
#[derive(Clone, Debug, Default, Hash)]
pub struct MemoryStorage {
    records: BTreeMap<RecordKey, Bytes>,
    replicas: BTreeMap<ReplicaId, MemoryReplica>,
    events: VecDeque<StorageEvent>,
    is_dirty: bool,
    requested_position: WalPosition,
    durable_position: WalPosition,
}

impl MemoryStorage {
    fn mutate_replica(&mut self, replica: ReplicaId) -> Result<&mut MemoryReplica, StorageError> {
        self.is_dirty = true;
        self.replicas.get_mut(&replica).ok_or(StorageError::Unavailable)
    }

    #[cfg(test)]
    pub(crate) fn hash_replica(&self, replica: ReplicaId, hasher: &mut impl std::hash::Hasher) {
        std::hash::Hash::hash(&self.replicas.get(&replica), hasher);
    }

    #[cfg(test)]
    pub(crate) fn report_damage(&mut self, replica: ReplicaId) {
        self.events.push_back(StorageEvent::ReplicaDamaged { replica, reason: "test".to_owned() });
    }

    /// Makes the version of `block` that is visible at `cut` fail its checksum. Returns false if that holds no data.
    pub fn corrupt_block_at(&mut self, replica: ReplicaId, block: u64, cut: LogIndex) -> bool {
        let Some(state) = self.replicas.get_mut(&replica) else { return false };
        let run =
            state.list_visible_runs(block..block + 1, cut).find(|run| run.get_data().is_some());
        let Some(BlockRun { version, .. }) = run else { return false };
        let map = state.maps.entry(state.layers.locate_version(version)).or_default();
        map.blocks.insert(block..block + 1, (version, BlockContent::Corrupt));
        true
    }

    /// As [`Self::corrupt_block_at`], for the volume itself.
    pub fn corrupt_block(&mut self, replica: ReplicaId, block: u64) -> bool {
        self.corrupt_block_at(replica, block, LIVE_CUT)
    }
}

impl Storage for MemoryStorage {
    fn list_records(&self) -> Vec<(RecordKey, Bytes)> {
        self.records.iter().map(|(key, value)| (*key, value.clone())).collect()
    }

    fn put_record(&mut self, key: RecordKey, value: Bytes) {
        self.is_dirty = true;
        self.records.insert(key, value);
    }

    fn delete_record(&mut self, key: RecordKey) {
        self.is_dirty = true;
        self.records.remove(&key);
    }

    fn list_replicas(&self) -> Vec<ReplicaId> {
        self.replicas.keys().copied().collect()
    }

    fn create_replica(&mut self, replica: ReplicaId) -> Result<(), StorageError> {
        self.is_dirty = true;
        self.replicas.entry(replica).or_default();
        Ok(())
    }

    fn delete_replica(&mut self, replica: ReplicaId) {
        self.is_dirty = true;
        self.replicas.remove(&replica);
    }

    fn clear_damage(&mut self, _replica: ReplicaId, _max_version: LogIndex) {}

    fn append_entry(&mut self, replica: ReplicaId, entry: Entry) -> Result<(), StorageError> {
        self.mutate_replica(replica)?.tail.insert(entry.index, entry);
        Ok(())
    }

    fn drop_entry(&mut self, replica: ReplicaId, index: LogIndex) {
        if let Ok(state) = self.mutate_replica(replica) {
            state.tail.remove(&index);
        }
    }

    fn commit_entries(&mut self, replica: ReplicaId, commit_index: LogIndex) {
        let Some(state) = self.replicas.get_mut(&replica) else { return };
        self.is_dirty |= commit_index > state.progress.commit_index;
        let commit_index = commit_index.max(state.progress.commit_index);
        state.progress.commit_index = commit_index;
        while let Some(first) =
            state.tail.first_entry().filter(|first| *first.key() <= commit_index)
        {
            let (index, entry) = first.remove_entry();
            state.store_run(&entry.into());
            state.progress.insert_applied(index..index + 1);
            self.is_dirty = true;
        }
    }

    fn repair_blocks(
        &mut self,
        replica: ReplicaId,
        runs: Vec<BlockRun>,
    ) -> Result<(), StorageError> {
        let state = self.mutate_replica(replica)?;
        runs.iter().for_each(|run| state.store_run(run));
        Ok(())
    }

    fn mark_complete(&mut self, replica: ReplicaId, index: LogIndex) {
        if let Ok(state) = self.mutate_replica(replica) {
            state.progress.insert_applied(1..index + 1);
        }
    }

    fn set_layers(&mut self, replica: ReplicaId, layers: Layers) {
        if self.get_layers(replica) != Some(&layers)
            && let Ok(state) = self.mutate_replica(replica)
        {
            state.set_layers(layers);
        }
    }

    fn get_layers(&self, replica: ReplicaId) -> Option<&Layers> {
        self.replicas.get(&replica).map(|state| &state.layers)
    }

    fn get_purged_versions(&self, replica: ReplicaId) -> RangeSet<LogIndex> {
        self.get_layers(replica).map(Layers::get_released_versions).cloned().unwrap_or_default()
    }

    fn get_layer_bytes(&self, replica: ReplicaId) -> Vec<u64> {
        let Some(state) = self.replicas.get(&replica) else { return Vec::new() };
        let count_bytes = |layer| {
            let runs = state.maps.get(&layer).into_iter().flat_map(|map| map.get_runs(0..u64::MAX));
            runs.map(|run| run.get_payload_bytes() as u64).sum()
        };
        (0..state.layers.get_layer_count()).map(count_bytes).collect()
    }

    fn get_progress(&self, replica: ReplicaId) -> Option<&Progress> {
        self.replicas.get(&replica).map(|state| &state.progress)
    }

    fn get_tail(&self, replica: ReplicaId) -> Vec<Entry> {
        self.replicas
            .get(&replica)
            .map_or_else(Vec::new, |state| state.tail.values().cloned().collect())
    }

    fn get_tail_epoch(&self, replica: ReplicaId, index: LogIndex) -> Option<Epoch> {
        Some(self.replicas.get(&replica)?.tail.get(&index)?.epoch)
    }

    fn get_allocated_bytes(&self, replica: ReplicaId) -> u64 {
        let maps = self.replicas.get(&replica).into_iter().flat_map(|state| state.maps.values());
        maps.map(|map| map.blocks.len() as u64 * BLOCK_BYTES).sum()
    }

    fn get_space(&self) -> DiskSpace {
        DiskSpace { capacity_bytes: 1 << 50, free_bytes: 1 << 50, reserve_bytes: 0, is_full: false }
    }

    fn start_query(&mut self, token: u64, replica: ReplicaId, query: Query) {
        let state = self.replicas.get(&replica).ok_or(StorageError::Unavailable);
        let result = state.and_then(|state| match query.has_valid_cuts(&state.layers) {
            true => Ok(state.evaluate_query(&query)),
            false => Err(StorageError::Busy),
        });
        self.events.push_back(StorageEvent::QueryCompleted { token, result });
    }

    fn request_sync(&mut self) -> WalPosition {
        self.requested_position += u64::from(std::mem::take(&mut self.is_dirty));
        self.requested_position
    }

    fn get_durable_position(&self) -> WalPosition {
        self.durable_position
    }

    fn complete(&mut self, _now: Duration) {
        self.submit();
    }

    fn submit(&mut self) {
        self.durable_position = self.requested_position;
    }

    fn pop_event(&mut self) -> Option<StorageEvent> {
        self.events.pop_front()
    }
}
