//! [`MemoryStorage`] with a write cache: a crash keeps any prefix of the unsynced mutations.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use qvol_core::{
    BlockRun, DiskSpace, Entry, Epoch, Layers, LogIndex, MemoryStorage, Progress, Query, RecordKey,
    ReplicaId, Storage, StorageError, StorageEvent, WalPosition,
};
use rangemap::RangeSet;

use super::{Backend, Damage, DiskConditions, Image};
use crate::random::Draw;

/// Rot in the WAL loses at most this many durable mutations.
const MAX_RECENT_COUNT: usize = 8;
const RESERVE_BYTES: u64 = 1 << 20;

#[derive(Clone)]
enum Mutation {
    PutRecord(RecordKey, Bytes),
    DeleteRecord(RecordKey),
    Replica(ReplicaId, ReplicaMutation),
}

#[derive(Clone)]
enum ReplicaMutation {
    Create,
    Delete,
    Append(Entry),
    Drop(LogIndex),
    Commit(LogIndex),
    Repair(Vec<BlockRun>),
    MarkComplete(LogIndex),
    SetLayers(Layers),
}

impl Mutation {
    fn apply(self, storage: &mut MemoryStorage) -> Result<(), StorageError> {
        match self {
            Self::PutRecord(key, value) => storage.put_record(key, value),
            Self::DeleteRecord(key) => storage.delete_record(key),
            Self::Replica(replica, mutation) => match mutation {
                ReplicaMutation::Create => storage.create_replica(replica)?,
                ReplicaMutation::Delete => storage.delete_replica(replica),
                ReplicaMutation::Append(entry) => storage.append_entry(replica, entry)?,
                ReplicaMutation::Drop(index) => storage.drop_entry(replica, index),
                ReplicaMutation::Commit(index) => storage.commit_entries(replica, index),
                ReplicaMutation::Repair(runs) => storage.repair_blocks(replica, runs)?,
                ReplicaMutation::MarkComplete(index) => storage.mark_complete(replica, index),
                ReplicaMutation::SetLayers(layers) => storage.set_layers(replica, layers),
            },
        }
        Ok(())
    }
}

#[derive(Clone)]
pub(super) struct ModelImage {
    base: MemoryStorage,
    /// The last durable mutations, which are not in `base` yet.
    recent: VecDeque<Mutation>,
    /// The number of mutations that have been durable.
    durable_position: WalPosition,
    unsynced: VecDeque<Mutation>,
    damaged: BTreeSet<ReplicaId>,
    rng: fastrand::Rng,
}

impl ModelImage {
    pub fn new(seed: u64) -> Self {
        let (base, recent, unsynced, damaged) = Default::default();
        Self {
            base,
            recent,
            durable_position: 0,
            unsynced,
            damaged,
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    fn sync(&mut self, position: WalPosition) {
        self.recent.extend(self.unsynced.drain(..(position - self.durable_position) as usize));
        self.durable_position = position;
        self.apply_recent(MAX_RECENT_COUNT);
    }

    fn apply_recent(&mut self, kept_count: usize) {
        for mutation in self.recent.drain(..self.recent.len().saturating_sub(kept_count)) {
            // An error means that a failed sync lost the replica, which is then marked damaged.
            mutation.apply(&mut self.base).ok();
        }
    }

    fn get_position(&self) -> WalPosition {
        self.durable_position + self.unsynced.len() as u64
    }
}

impl Image for ModelImage {
    fn lose_power(&mut self) {
        let kept_count = if self.rng.bool() { 0 } else { self.rng.usize(..=self.unsynced.len()) };
        self.unsynced.truncate(kept_count);
    }

    /// The model finds all damage at the next start, as the crash contract demands.
    fn inject_damage(&mut self, damage: Damage, rng: &mut fastrand::Rng) -> bool {
        if damage == Damage::WalRot {
            let lost_count = rng.usize(..=self.recent.len());
            self.recent.truncate(self.recent.len() - lost_count);
            self.unsynced.clear();
            self.apply_recent(0);
            self.damaged.extend(self.base.list_replicas());
        } else {
            self.damaged.extend(rng.choice(self.base.list_replicas()));
        }
        false
    }

    fn restore_some_files(&mut self, _: &dyn Image, rng: &mut fastrand::Rng) -> bool {
        self.inject_damage(Damage::TableRot, rng);
        false
    }

    /// The contract hides a transient error.
    fn fail_read(&mut self, _: u64) {}

    fn open(mut self: Box<Self>, _: qvol_storage::EngineOptions) -> Box<dyn Backend> {
        // Even a process crash loses the mutations that were still in memory.
        self.unsynced.truncate(self.rng.usize(..=self.unsynced.len()));
        self.sync(self.get_position());
        self.apply_recent(0);
        Box::new(ModelStorage {
            live: self.base.clone(),
            requested_position: self.durable_position,
            unapplied: self.base.list_replicas().into_iter().collect(),
            events: self.damaged.iter().copied().map(build_damage_event).collect(),
            image: *self,
            now: Duration::ZERO,
            conditions: DiskConditions::default(),
            running_sync: None,
            must_fail_sync: false,
            layer_positions: BTreeMap::new(),
            queries: BTreeMap::new(),
        })
    }
}

fn build_damage_event(replica: ReplicaId) -> StorageEvent {
    StorageEvent::ReplicaDamaged { replica, reason: "injected damage".to_owned() }
}

struct ModelStorage {
    image: ModelImage,
    live: MemoryStorage,
    now: Duration,
    conditions: DiskConditions,
    requested_position: WalPosition,
    /// Its end time and position.
    running_sync: Option<(Duration, WalPosition)>,
    must_fail_sync: bool,
    /// Replicas that may have tail entries at or below their commit index.
    unapplied: BTreeSet<ReplicaId>,
    /// Of the last change of each replica's layers.
    layer_positions: BTreeMap<ReplicaId, WalPosition>,
    /// By end time and token.
    queries: BTreeMap<(Duration, u64), RunningQuery>,
    events: VecDeque<StorageEvent>,
}

/// A query may see the blocks as they are at its start, or at its end.
enum RunningQuery {
    Evaluated(Option<StorageEvent>),
    Deferred(ReplicaId, Query),
}

impl ModelStorage {
    fn mutate(&mut self, mutation: Mutation) -> Result<(), StorageError> {
        mutation.clone().apply(&mut self.live)?;
        self.image.unsynced.push_back(mutation);
        Ok(())
    }

    fn mutate_replica(&mut self, replica: ReplicaId, mutation: ReplicaMutation) {
        self.mutate(Mutation::Replica(replica, mutation)).ok();
    }

    fn draw_end_time(&mut self) -> Duration {
        self.now + self.conditions.latency + self.image.rng.draw_duration(self.conditions.latency)
    }

    fn evaluate_query(
        &mut self,
        token: u64,
        replica: ReplicaId,
        query: Query,
    ) -> Option<StorageEvent> {
        if self.conditions.refuses_queries {
            return Some(StorageEvent::QueryCompleted { token, result: Err(StorageError::Busy) });
        }
        self.live.start_query(token, replica, query);
        self.live.pop_event()
    }

    /// Loses the entries of the sync, and reports their replicas.
    fn fail_sync(&mut self) {
        for mutation in &mut self.image.unsynced {
            if let Mutation::Replica(replica, lost @ ReplicaMutation::Append(_)) = mutation {
                *lost = ReplicaMutation::Drop(0);
                self.must_fail_sync = false;
                if self.image.damaged.insert(*replica) {
                    self.events.push_back(build_damage_event(*replica));
                }
            }
        }
    }
}

impl Backend for ModelStorage {
    fn get_next_completion(&self) -> Option<Duration> {
        let sync_end = self.running_sync.map(|(end_time, _)| end_time);
        let query_end = self.queries.keys().next().map(|(end_time, _)| *end_time);
        sync_end.into_iter().chain(query_end).min().filter(|_| !self.conditions.is_stalled)
    }

    fn set_conditions(&mut self, conditions: DiskConditions) {
        self.conditions = conditions;
    }

    fn corrupt_block_at(&mut self, replica: ReplicaId, block: u64, cut: LogIndex) {
        self.image.apply_recent(0);
        self.image.base.corrupt_block_at(replica, block, cut);
        self.live.corrupt_block_at(replica, block, cut);
    }

    fn set_sync_failing(&mut self, is_failing: bool) {
        self.must_fail_sync = is_failing;
    }

    fn fail_read(&mut self, _: u64) {}

    fn copy_image(&self) -> Box<dyn Image> {
        Box::new(self.image.clone())
    }

    fn into_image(self: Box<Self>) -> Box<dyn Image> {
        Box::new(self.image)
    }
}

impl Storage for ModelStorage {
    fn list_records(&self) -> Vec<(RecordKey, Bytes)> {
        self.live.list_records()
    }

    fn put_record(&mut self, key: RecordKey, value: Bytes) {
        self.mutate(Mutation::PutRecord(key, value)).ok();
    }

    fn delete_record(&mut self, key: RecordKey) {
        self.mutate(Mutation::DeleteRecord(key)).ok();
    }

    fn list_replicas(&self) -> Vec<ReplicaId> {
        self.live.list_replicas()
    }

    fn create_replica(&mut self, replica: ReplicaId) -> Result<(), StorageError> {
        self.mutate(Mutation::Replica(replica, ReplicaMutation::Create))
    }

    fn delete_replica(&mut self, replica: ReplicaId) {
        self.mutate_replica(replica, ReplicaMutation::Delete);
    }

    fn clear_damage(&mut self, replica: ReplicaId, _max_version: LogIndex) {
        self.image.damaged.remove(&replica);
    }

    fn append_entry(&mut self, replica: ReplicaId, entry: Entry) -> Result<(), StorageError> {
        if self.get_progress(replica).is_some_and(|progress| entry.index <= progress.commit_index) {
            self.unapplied.insert(replica);
        }
        self.mutate(Mutation::Replica(replica, ReplicaMutation::Append(entry)))
    }

    fn drop_entry(&mut self, replica: ReplicaId, index: LogIndex) {
        self.mutate_replica(replica, ReplicaMutation::Drop(index));
    }

    fn commit_entries(&mut self, replica: ReplicaId, commit_index: LogIndex) {
        if self.unapplied.remove(&replica)
            || self.get_progress(replica).is_some_and(|old| old.commit_index < commit_index)
        {
            self.mutate_replica(replica, ReplicaMutation::Commit(commit_index));
        }
    }

    fn repair_blocks(
        &mut self,
        replica: ReplicaId,
        runs: Vec<BlockRun>,
    ) -> Result<(), StorageError> {
        self.mutate(Mutation::Replica(replica, ReplicaMutation::Repair(runs)))
    }

    fn mark_complete(&mut self, replica: ReplicaId, index: LogIndex) {
        self.mutate_replica(replica, ReplicaMutation::MarkComplete(index));
    }

    fn set_layers(&mut self, replica: ReplicaId, layers: Layers) {
        if self.get_layers(replica).is_some_and(|old| *old != layers) {
            self.mutate_replica(replica, ReplicaMutation::SetLayers(layers));
            let position = self.request_sync();
            self.layer_positions.insert(replica, position);
        }
    }

    fn get_layers(&self, replica: ReplicaId) -> Option<&Layers> {
        self.live.get_layers(replica)
    }

    fn get_purged_versions(&self, replica: ReplicaId) -> RangeSet<LogIndex> {
        match self.layer_positions.get(&replica) > Some(&self.image.durable_position) {
            true => RangeSet::new(),
            false => self.live.get_purged_versions(replica),
        }
    }

    fn get_layer_bytes(&self, replica: ReplicaId) -> Vec<u64> {
        self.live.get_layer_bytes(replica)
    }

    fn get_progress(&self, replica: ReplicaId) -> Option<&Progress> {
        self.live.get_progress(replica)
    }

    fn get_tail(&self, replica: ReplicaId) -> Vec<Entry> {
        self.live.get_tail(replica)
    }

    fn get_tail_epoch(&self, replica: ReplicaId, index: LogIndex) -> Option<Epoch> {
        self.live.get_tail_epoch(replica, index)
    }

    fn get_allocated_bytes(&self, replica: ReplicaId) -> u64 {
        self.live.get_allocated_bytes(replica)
    }

    fn get_space(&self) -> DiskSpace {
        let DiskConditions { capacity_bytes, is_full, .. } = self.conditions;
        let replicas = self.live.list_replicas().into_iter();
        let used_bytes = replicas.map(|replica| self.get_allocated_bytes(replica)).sum();
        let free_bytes = if is_full { 0 } else { capacity_bytes.saturating_sub(used_bytes) };
        DiskSpace {
            capacity_bytes,
            free_bytes,
            reserve_bytes: RESERVE_BYTES,
            is_full: free_bytes < RESERVE_BYTES,
        }
    }

    fn start_query(&mut self, token: u64, replica: ReplicaId, query: Query) {
        let running = match self.image.rng.bool() {
            true => RunningQuery::Evaluated(self.evaluate_query(token, replica, query)),
            false => RunningQuery::Deferred(replica, query),
        };
        let end_time = self.draw_end_time();
        self.queries.insert((end_time, token), running);
    }

    fn request_sync(&mut self) -> WalPosition {
        self.requested_position = self.image.get_position();
        self.requested_position
    }

    fn get_durable_position(&self) -> WalPosition {
        self.image.durable_position
    }

    fn complete(&mut self, now: Duration) {
        self.now = now;
        if self.conditions.is_stalled {
            return;
        }
        if let Some((_, position)) = self.running_sync.take_if(|(end_time, _)| *end_time <= now) {
            if self.must_fail_sync {
                self.fail_sync();
            }
            self.image.sync(position);
        }
        while let Some(first) = self.queries.first_entry().filter(|first| first.key().0 <= now) {
            let event = match first.remove_entry() {
                (_, RunningQuery::Evaluated(event)) => event,
                ((_, token), RunningQuery::Deferred(replica, query)) => {
                    self.evaluate_query(token, replica, query)
                }
            };
            self.events.extend(event);
        }
    }

    fn submit(&mut self) {
        if self.running_sync.is_none() && self.requested_position > self.image.durable_position {
            let end_time = self.draw_end_time() + self.conditions.sync_delay;
            self.running_sync = Some((end_time, self.requested_position));
        }
    }

    fn pop_event(&mut self) -> Option<StorageEvent> {
        self.events.pop_front()
    }
}
