//! Sits between a node and its storage, and tells the [`crate::ledger`] what is stored and applied.

use std::{
    collections::{BTreeMap, VecDeque},
    fmt,
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use qvol_core::{
    BlockData, BlockRun, DiskSpace, Entry, Epoch, ImportProgress, Layers, LogIndex, Operation,
    Priority, Progress, Query, QueryResult, RecordKey, ReplicaCondition, ReplicaId, Storage,
    StorageError, StorageEvent, VolumeConfig, VolumeId, WalPosition,
};
use rangemap::RangeSet;

use super::Backend;

/// Nodes draw their tokens from below this.
const INSPECTION_TOKEN: u64 = u64::MAX;

/// The fields of the protocol's replica record that the checks need.
#[derive(Clone, Debug, serde::Deserialize)]
pub(crate) struct ReplicaRecord {
    pub volume: VolumeId,
    pub promised: Epoch,
    pub config: Option<Arc<VolumeConfig>>,
    pub condition: ReplicaCondition,
    /// Lower indexes belong to the volume that the replica was recovered from.
    #[serde(default)]
    pub recovery_index: LogIndex,
}

impl fmt::Display for ReplicaRecord {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { volume, promised, config, condition, .. } = self;
        write!(formatter, "{condition:?} replica of {volume}, promised {}", promised.number)?;
        let Some(config) = config else { return Ok(()) };
        let (epoch, generation) = (config.version.epoch.number, config.version.generation);
        let members = Vec::from_iter(config.get_members().map(|member| member.node));
        write!(formatter, ", config {epoch}.{generation} of {members:?}")?;
        write!(formatter, "{}", if config.is_deleted { ", deleted" } else { "" })
    }
}

pub(crate) enum Observation {
    RecordSaved(Arc<ReplicaRecord>),
    RecordDurable(Arc<ReplicaRecord>),
    Deleted(Arc<ReplicaRecord>),
    Appended(Entry),
    EntryDurable(Epoch, LogIndex),
    Applied(Epoch, LogIndex),
}

pub(crate) struct ObservedStorage {
    pub backend: Box<dyn Backend>,
    pub world_time: Duration,
    pub observations: Vec<(ReplicaId, Observation)>,
    pub records: BTreeMap<ReplicaId, Arc<ReplicaRecord>>,
    /// The answer to [`Self::start_inspection`].
    pub inspection: Option<Result<QueryResult, StorageError>>,
    tails: BTreeMap<(ReplicaId, LogIndex), Epoch>,
    /// Every pass of a poll asks for events, so this detects a poll that never ends.
    event_poll_count: u32,
    /// What becomes true with the next requested sync, and with those already requested.
    unrequested: Vec<(ReplicaId, Observation)>,
    requested: VecDeque<(WalPosition, (ReplicaId, Observation))>,
}

impl ObservedStorage {
    pub fn new(backend: Box<dyn Backend>) -> Self {
        let (observations, records, tails, unrequested, requested) = Default::default();
        let mut storage = Self {
            backend,
            world_time: Duration::ZERO,
            observations,
            records,
            inspection: None,
            event_poll_count: 0,
            tails,
            unrequested,
            requested,
        };
        for (key, value) in storage.list_records() {
            storage.observe_record(key, &value);
        }
        for replica in storage.list_replicas() {
            for entry in storage.get_tail(replica) {
                storage.observe_entry(replica, entry);
            }
        }
        // What a start recovers is durable.
        storage.observations.append(&mut storage.unrequested);
        storage
    }

    /// Starts a query whose answer the node does not see.
    pub fn start_inspection(&mut self, replica: ReplicaId, query: Query) {
        self.inspection = None;
        self.backend.start_query(INSPECTION_TOKEN, replica, query);
    }

    fn observe_record(&mut self, key: RecordKey, value: &[u8]) {
        if let RecordKey::Replica(replica) = key {
            let record = serde_json::from_slice(value).expect("a replica record is JSON");
            let record: Arc<ReplicaRecord> = Arc::new(record);
            self.records.insert(replica, record.clone());
            self.observations.push((replica, Observation::RecordSaved(record.clone())));
            self.unrequested.push((replica, Observation::RecordDurable(record)));
        }
    }

    fn observe_entry(&mut self, replica: ReplicaId, entry: Entry) {
        self.tails.insert((replica, entry.index), entry.epoch);
        self.unrequested.push((replica, Observation::EntryDurable(entry.epoch, entry.index)));
        self.observations.push((replica, Observation::Appended(entry)));
    }

    fn observe_durability(&mut self) {
        let durable_position = self.backend.get_durable_position();
        while let Some((_, synced)) = self.requested.pop_front_if(|next| next.0 <= durable_position)
        {
            self.observations.push(synced);
        }
    }
}

impl Storage for ObservedStorage {
    fn list_records(&self) -> Vec<(RecordKey, Bytes)> {
        self.backend.list_records()
    }

    fn put_record(&mut self, key: RecordKey, value: Bytes) {
        self.observe_record(key, &value);
        self.backend.put_record(key, value);
    }

    fn delete_record(&mut self, key: RecordKey) {
        if let RecordKey::Replica(replica) = key {
            self.records.remove(&replica);
        }
        self.backend.delete_record(key);
    }

    fn list_replicas(&self) -> Vec<ReplicaId> {
        self.backend.list_replicas()
    }

    fn create_replica(&mut self, replica: ReplicaId) -> Result<(), StorageError> {
        self.backend.create_replica(replica)
    }

    fn delete_replica(&mut self, replica: ReplicaId) {
        let record = self.records.get(&replica).cloned();
        self.observations.extend(record.map(|record| (replica, Observation::Deleted(record))));
        self.backend.delete_replica(replica);
    }

    fn clear_damage(&mut self, replica: ReplicaId, max_version: LogIndex) {
        self.backend.clear_damage(replica, max_version);
    }

    fn get_import_progress(&self, replica: ReplicaId) -> Option<ImportProgress> {
        self.backend.get_import_progress(replica)
    }

    fn import_blocks(
        &mut self,
        replica: ReplicaId,
        blocks: Range<u64>,
        runs: Vec<BlockRun>,
    ) -> Result<(), StorageError> {
        self.backend.import_blocks(replica, blocks, runs)
    }

    fn end_salvage(&mut self, replica: ReplicaId) {
        self.backend.end_salvage(replica);
    }

    fn get_last_committed_entry(&self, replica: ReplicaId) -> Option<(Epoch, LogIndex)> {
        self.backend.get_last_committed_entry(replica)
    }

    fn has_lasting_defects(&self, replica: ReplicaId) -> bool {
        self.backend.has_lasting_defects(replica)
    }

    fn is_write_back_failing(&self) -> bool {
        self.backend.is_write_back_failing()
    }

    fn is_unwritable(&self, replica: ReplicaId) -> bool {
        self.backend.is_unwritable(replica)
    }

    fn has_mutation_gap(&self, replica: ReplicaId) -> bool {
        self.backend.has_mutation_gap(replica)
    }

    fn set_priority(&mut self, priority: Priority) {
        self.backend.set_priority(priority);
    }

    fn estimate_cost(&self, replica: ReplicaId, operation: &Operation) -> u64 {
        self.backend.estimate_cost(replica, operation)
    }

    fn estimate_query_cost(&self, replica: ReplicaId, query: &Query) -> u64 {
        self.backend.estimate_query_cost(replica, query)
    }

    fn get_capacity(&self, priority: Priority) -> u64 {
        self.backend.get_capacity(priority)
    }

    fn get_max_credit_bytes(&self) -> u64 {
        self.backend.get_max_credit_bytes()
    }

    fn stage_data(&mut self, replica: ReplicaId, first_block: u64, data: &BlockData) -> bool {
        self.backend.stage_data(replica, first_block, data)
    }

    fn append_entry(&mut self, replica: ReplicaId, entry: Entry) -> Result<(), StorageError> {
        self.backend.append_entry(replica, entry.clone())?;
        self.observe_entry(replica, entry);
        Ok(())
    }

    fn append_recovered_entry(
        &mut self,
        replica: ReplicaId,
        entry: Entry,
    ) -> Result<(), StorageError> {
        self.backend.append_recovered_entry(replica, entry.clone())?;
        self.observe_entry(replica, entry);
        Ok(())
    }

    fn drop_entry(&mut self, replica: ReplicaId, index: LogIndex) {
        self.tails.remove(&(replica, index));
        self.backend.drop_entry(replica, index);
    }

    fn commit_entries(&mut self, replica: ReplicaId, commit_index: LogIndex) {
        self.backend.commit_entries(replica, commit_index);
        let Some(progress) = self.backend.get_progress(replica) else { return };
        let committed = (replica, 0)..=(replica, progress.commit_index);
        for ((_, index), epoch) in self.tails.extract_if(committed, |_, _| true) {
            self.observations.push((replica, Observation::Applied(epoch, index)));
        }
    }

    fn repair_blocks(
        &mut self,
        replica: ReplicaId,
        runs: Vec<BlockRun>,
    ) -> Result<(), StorageError> {
        self.backend.repair_blocks(replica, runs)
    }

    fn mark_complete(&mut self, replica: ReplicaId, index: LogIndex) {
        self.backend.mark_complete(replica, index);
    }

    fn set_layers(&mut self, replica: ReplicaId, layers: Layers) {
        self.backend.set_layers(replica, layers);
    }

    fn get_layers(&self, replica: ReplicaId) -> Option<&Layers> {
        self.backend.get_layers(replica)
    }

    fn get_purged_versions(&self, replica: ReplicaId) -> RangeSet<LogIndex> {
        self.backend.get_purged_versions(replica)
    }

    fn get_layer_bytes(&self, replica: ReplicaId) -> Vec<u64> {
        self.backend.get_layer_bytes(replica)
    }

    fn get_progress(&self, replica: ReplicaId) -> Option<&Progress> {
        self.backend.get_progress(replica)
    }

    fn get_tail(&self, replica: ReplicaId) -> Vec<Entry> {
        self.backend.get_tail(replica)
    }

    fn get_tail_epoch(&self, replica: ReplicaId, index: LogIndex) -> Option<Epoch> {
        self.backend.get_tail_epoch(replica, index)
    }

    fn get_allocated_bytes(&self, replica: ReplicaId) -> u64 {
        self.backend.get_allocated_bytes(replica)
    }

    fn get_space(&self) -> DiskSpace {
        self.backend.get_space()
    }

    fn accepts_overwrites(&self) -> bool {
        self.backend.accepts_overwrites()
    }

    fn accepts_discard(&mut self, replica: ReplicaId, blocks: Range<u64>) -> Option<bool> {
        self.backend.accepts_discard(replica, blocks)
    }

    fn get_discard_credit(&self, replica: ReplicaId) -> Option<u32> {
        self.backend.get_discard_credit(replica)
    }

    fn start_query(&mut self, token: u64, replica: ReplicaId, query: Query) {
        self.backend.start_query(token, replica, query);
    }

    fn request_sync(&mut self) -> WalPosition {
        let position = self.backend.request_sync();
        self.requested.extend(self.unrequested.drain(..).map(|synced| (position, synced)));
        self.observe_durability();
        position
    }

    fn get_durable_position(&self) -> WalPosition {
        self.backend.get_durable_position()
    }

    fn complete(&mut self, _node_time: Duration) {
        self.event_poll_count = 0;
        self.backend.complete(self.world_time);
        self.observe_durability();
    }

    fn submit(&mut self) {
        self.backend.submit();
        self.observe_durability();
    }

    fn pop_event(&mut self) -> Option<StorageEvent> {
        self.event_poll_count += 1;
        assert!(self.event_poll_count < 100_000, "a poll does not end");
        match self.backend.pop_event()? {
            StorageEvent::QueryCompleted { token: INSPECTION_TOKEN, result } => {
                self.inspection = Some(result);
                self.pop_event()
            }
            event => Some(event),
        }
    }
}
