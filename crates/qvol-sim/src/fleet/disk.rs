//! A disk of 16 TB that takes little memory, and that charges time for its I/O.
//!
//! A discard stands for a bulk write: one range entry here, real bytes to a resync and the disk.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use qvol_core::*;
use rangemap::RangeSet;

use super::device::Device;
use crate::{from_micros, random::Draw};

const CAPACITY_BYTES: u64 = 16_000_000_000_000;
const DISK_BYTES_PER_SECOND: u64 = 1_100_000_000;
/// Every sync and read takes from once to twice this long, on top of its transfer.
const MIN_LATENCY: Duration = from_micros(130);
/// The data of every bulk write.
static FILLER: [u8; 1 << 20] = [0; 1 << 20];

pub(super) struct FleetDisk {
    memory: MemoryStorage,
    device: Device,
    rng: fastrand::Rng,
    /// The simulation's time, which the caller sets before each poll.
    pub now: Duration,
    filled_bytes: BTreeMap<ReplicaId, u64>,
    used_bytes: u64,
    unsynced_bytes: usize,
    /// A sync covers all earlier mutations, so it waits for resync data too.
    repair_end_time: Duration,
    requested_position: WalPosition,
    durable_position: WalPosition,
    /// The end time and position of the one sync in flight.
    sync: Option<(Duration, WalPosition)>,
    unsynced_entries: VecDeque<(WalPosition, ReplicaId, LogIndex)>,
    /// By end time and token.
    queries: BTreeMap<(Duration, u64), StorageEvent>,
}

impl FleetDisk {
    pub fn new(seed: u64) -> Self {
        Self {
            memory: MemoryStorage::default(),
            device: Device::new(DISK_BYTES_PER_SECOND),
            rng: fastrand::Rng::with_seed(seed),
            now: Duration::ZERO,
            filled_bytes: BTreeMap::new(),
            used_bytes: 0,
            unsynced_bytes: 0,
            repair_end_time: Duration::ZERO,
            requested_position: 0,
            durable_position: 0,
            sync: None,
            unsynced_entries: VecDeque::new(),
            queries: BTreeMap::new(),
        }
    }

    /// Loses the tail entries that no sync has covered.
    pub fn cut_power(&mut self) {
        for (_, replica, index) in self.unsynced_entries.drain(..) {
            self.memory.drop_entry(replica, index);
        }
        self.durable_position = self.request_sync();
        self.sync = None;
        self.queries.clear();
    }

    pub fn get_next_completion(&self) -> Option<Duration> {
        let query = self.queries.keys().next();
        self.sync.iter().chain(query).map(|(end_time, _)| *end_time).min()
    }

    /// Answers at once, and returns bulk writes as discards.
    pub fn read_runs(&mut self, replica: ReplicaId, blocks: Range<u64>) -> Vec<BlockRun> {
        match self.run_query(replica, Query::Blocks(blocks)) {
            Ok(QueryResult::Blocks(runs)) => runs,
            other => panic!("reading replica {replica} returned {other:?}"),
        }
    }

    fn run_query(&mut self, replica: ReplicaId, query: Query) -> Result<QueryResult, StorageError> {
        self.memory.start_query(0, replica, query);
        match self.memory.pop_event() {
            Some(StorageEvent::QueryCompleted { result, .. }) => result,
            other => unreachable!("a query in memory returned {other:?}"),
        }
    }

    /// Turns the discards among `runs` into data, and ends the result at `max_bytes`.
    fn expand_changes(runs: Vec<BlockRun>, mut next_block: u64, max_bytes: u32) -> QueryResult {
        let mut free_count = u64::from(max_bytes).min(FILLER.len() as u64).div_ceil(BLOCK_BYTES);
        let mut expanded = Vec::new();
        for mut run in runs {
            run.block_count = run.block_count.min(free_count);
            if run.content == BlockContent::Zero {
                let bytes = Bytes::from_static(&FILLER[..run.block_count as usize * BLOCK_SIZE]);
                let checksums =
                    vec![qvol_core::BlockChecksum::compute(&[]); run.block_count as usize].into();
                run.content = BlockContent::Data(BlockData { bytes, checksums });
            }
            free_count -= run.block_count;
            let end = run.get_blocks().end;
            expanded.push(run);
            if free_count == 0 {
                next_block = end;
                break;
            }
        }
        QueryResult::Changes { runs: expanded, next_block }
    }

    fn record_fill(&mut self, replica: ReplicaId, blocks: Range<u64>) {
        let filled_bytes = self.filled_bytes.entry(replica).or_default();
        let added_bytes = (blocks.end * BLOCK_BYTES).saturating_sub(*filled_bytes);
        *filled_bytes += added_bytes;
        self.used_bytes += added_bytes;
    }

    fn start_io(&mut self, bytes: usize) -> Duration {
        self.device.start_transfer(self.now, bytes)
            + MIN_LATENCY
            + self.rng.draw_duration(MIN_LATENCY)
    }
}

impl Storage for FleetDisk {
    fn list_records(&self) -> Vec<(RecordKey, Bytes)> {
        self.memory.list_records()
    }

    fn put_record(&mut self, key: RecordKey, value: Bytes) {
        self.unsynced_bytes += value.len();
        self.memory.put_record(key, value);
    }

    fn delete_record(&mut self, key: RecordKey) {
        self.memory.delete_record(key);
    }

    fn list_replicas(&self) -> Vec<ReplicaId> {
        self.memory.list_replicas()
    }

    fn create_replica(&mut self, replica: ReplicaId) -> Result<(), StorageError> {
        self.memory.create_replica(replica)
    }

    fn delete_replica(&mut self, replica: ReplicaId) {
        self.used_bytes -= self.filled_bytes.remove(&replica).unwrap_or(0);
        self.memory.delete_replica(replica);
    }

    fn clear_damage(&mut self, _replica: ReplicaId, _max_version: LogIndex) {}

    fn append_entry(&mut self, replica: ReplicaId, entry: Entry) -> Result<(), StorageError> {
        if let Operation::Zero { .. } = entry.operation {
            self.record_fill(replica, entry.operation.get_blocks());
        }
        self.unsynced_bytes += entry.operation.get_payload_bytes();
        if self.memory.get_tail_epoch(replica, entry.index).is_none() {
            self.unsynced_entries.push_back((self.requested_position + 1, replica, entry.index));
        }
        self.memory.append_entry(replica, entry)
    }

    fn drop_entry(&mut self, replica: ReplicaId, index: LogIndex) {
        self.memory.drop_entry(replica, index);
    }

    fn commit_entries(&mut self, replica: ReplicaId, commit_index: LogIndex) {
        self.memory.commit_entries(replica, commit_index);
    }

    fn repair_blocks(
        &mut self,
        replica: ReplicaId,
        mut runs: Vec<BlockRun>,
    ) -> Result<(), StorageError> {
        let bytes = runs.iter().map(BlockRun::get_payload_bytes).sum();
        self.repair_end_time =
            self.repair_end_time.max(self.device.start_transfer(self.now, bytes));
        for run in &mut runs {
            if matches!(&run.content, BlockContent::Data(data) if data.bytes.as_ptr() == FILLER.as_ptr())
            {
                run.content = BlockContent::Zero;
                self.record_fill(replica, run.get_blocks());
            }
        }
        self.memory.repair_blocks(replica, runs)
    }

    fn mark_complete(&mut self, replica: ReplicaId, index: LogIndex) {
        self.memory.mark_complete(replica, index);
    }

    fn set_layers(&mut self, replica: ReplicaId, layers: Layers) {
        self.memory.set_layers(replica, layers);
    }

    fn get_layers(&self, replica: ReplicaId) -> Option<&Layers> {
        self.memory.get_layers(replica)
    }

    fn get_purged_versions(&self, replica: ReplicaId) -> RangeSet<LogIndex> {
        self.memory.get_purged_versions(replica)
    }

    fn get_layer_bytes(&self, replica: ReplicaId) -> Vec<u64> {
        self.memory.get_layer_bytes(replica)
    }

    fn get_progress(&self, replica: ReplicaId) -> Option<&Progress> {
        self.memory.get_progress(replica)
    }

    fn get_tail(&self, replica: ReplicaId) -> Vec<Entry> {
        self.memory.get_tail(replica)
    }

    fn get_tail_epoch(&self, replica: ReplicaId, index: LogIndex) -> Option<Epoch> {
        self.memory.get_tail_epoch(replica, index)
    }

    fn get_allocated_bytes(&self, replica: ReplicaId) -> u64 {
        self.filled_bytes.get(&replica).copied().unwrap_or(0)
    }

    fn get_space(&self) -> DiskSpace {
        let free_bytes = CAPACITY_BYTES.saturating_sub(self.used_bytes);
        DiskSpace { capacity_bytes: CAPACITY_BYTES, free_bytes, reserve_bytes: 0, is_full: false }
    }

    fn start_query(&mut self, token: u64, replica: ReplicaId, query: Query) {
        let max_bytes = if let Query::Changes { max_bytes, .. } = query { max_bytes } else { 0 };
        // A chunk that starts inside a bulk write need not look at the blocks behind it.
        let mut query = query;
        if let Query::Changes { blocks, excluded_versions, .. } = &mut query {
            let chunk = blocks.start..blocks.start + u64::from(max_bytes).div_ceil(BLOCK_BYTES);
            if let Ok(QueryResult::Blocks(runs)) = self.run_query(replica, Query::Blocks(chunk))
                && let [run] = &runs[..]
                && run.version != 0
                && !excluded_versions.contains(&run.version)
            {
                blocks.end = blocks.end.min(run.get_blocks().end);
            }
        }
        let result = self.run_query(replica, query).map(|result| match result {
            QueryResult::Changes { runs, next_block } => {
                Self::expand_changes(runs, next_block, max_bytes)
            }
            other => other,
        });
        let bytes = match &result {
            Ok(QueryResult::Blocks(runs) | QueryResult::Changes { runs, .. }) => {
                runs.iter().map(BlockRun::get_payload_bytes).sum()
            }
            _ => 0,
        };
        let end_time = self.start_io(bytes);
        self.queries.insert((end_time, token), StorageEvent::QueryCompleted { token, result });
    }

    fn request_sync(&mut self) -> WalPosition {
        self.requested_position = self.memory.request_sync();
        self.requested_position
    }

    fn get_durable_position(&self) -> WalPosition {
        self.durable_position
    }

    fn complete(&mut self, _now: Duration) {
        if let Some((_, position)) = self.sync.take_if(|(end_time, _)| *end_time <= self.now) {
            self.durable_position = position;
            while self.unsynced_entries.pop_front_if(|entry| entry.0 <= position).is_some() {}
        }
    }

    fn submit(&mut self) {
        if self.sync.is_none() && self.requested_position > self.durable_position {
            let bytes = std::mem::take(&mut self.unsynced_bytes);
            let end_time = self.start_io(bytes).max(self.repair_end_time + MIN_LATENCY);
            self.sync = Some((end_time, self.requested_position));
        }
    }

    fn pop_event(&mut self) -> Option<StorageEvent> {
        Some(self.queries.first_entry().filter(|query| query.key().0 <= self.now)?.remove())
    }
}
