//! Random mutations, queries and crashes, compared with [`MemoryStorage`].

use std::{collections::BTreeMap, ops::Range, panic::RefUnwindSafe, thread, time::Duration};

use fastrand::Rng;
use qvol_core::{
    BLOCK_BYTES, BlockContent, BlockData, BlockRun, Entry, LIVE_CUT, Layers, LogIndex,
    MemoryStorage, Operation, Priority, Query, QueryResult, RecordKey, ReplicaId, Storage,
    StorageError, StorageEvent, WalPosition,
};
use qvol_storage::{EngineOptions, SimulatedDisk, SimulatedDiskOptions};
use rangemap::{RangeMap, RangeSet};

use crate::{
    harness::{FIRST, Harness, TestDisk, build_data, build_entry, build_zero, convert_to_legacy},
    layers::{draw_layers, list_differences},
};

/// A little more than two extents of the table.
const VOLUME_BLOCKS: u64 = 34_000;
const STEP_COUNT: u32 = 1500;
const DEFAULT_SEED_COUNT: u64 = 160;

#[derive(Clone, Debug)]
enum Call {
    PutRecord(u8),
    DeleteRecord,
    Create,
    Delete,
    Append(Entry),
    Drop(LogIndex),
    Commit(LogIndex),
    Repair(BlockRun),
    MarkComplete(LogIndex),
    SetLayers(Layers),
}

impl Call {
    fn apply(self, storage: &mut impl Storage, replica: ReplicaId) -> Result<(), StorageError> {
        let key = RecordKey::Replica(replica);
        match self {
            Self::PutRecord(byte) => storage.put_record(key, vec![byte; 20 * byte as usize].into()),
            Self::DeleteRecord => storage.delete_record(key),
            Self::Create => storage.create_replica(replica)?,
            Self::Delete => storage.delete_replica(replica),
            Self::Append(entry) => storage.append_entry(replica, entry)?,
            Self::Drop(index) => storage.drop_entry(replica, index),
            Self::Commit(index) => storage.commit_entries(replica, index),
            Self::Repair(run) => storage.repair_blocks(replica, vec![run])?,
            Self::MarkComplete(index) => storage.mark_complete(replica, index),
            Self::SetLayers(layers) => storage.set_layers(replica, layers),
        }
        Ok(())
    }
}

/// Depending on `seed`, the blocks are zero or have equal CRC32Cs, and their checksums are legacy ones.
fn draw_data(blocks: Range<u64>, seed: u64) -> BlockData {
    let mut data = build_data(blocks, seed);
    if seed.is_multiple_of(11) {
        data = BlockData::new(vec![0; data.bytes.len()].into());
    }
    if seed.is_multiple_of(2) { convert_to_legacy(data) } else { data }
}

/// Block values in a form that does not depend on how they are split into runs.
type Values = RangeMap<u64, (LogIndex, BlockContent)>;

fn collect_values(runs: Vec<BlockRun>) -> Values {
    let mut values = Values::new();
    for run in runs {
        assert!(!values.overlaps(&run.get_blocks()));
        let step = if run.get_payload_bytes() > 0 { 1 } else { run.block_count };
        for start in run.get_blocks().step_by(step as usize) {
            values
                .insert(start..start + step, (run.version, run.slice(start..start + step).content));
        }
    }
    values
}

/// Returns the values of each layer.
fn collect_layers(runs: Vec<BlockRun>, layers: &Layers) -> Vec<Values> {
    let mut groups = vec![Vec::new(); layers.get_layer_count()];
    for run in runs {
        groups[layers.find_layer(run.version).expect("no version is released")].push(run);
    }
    groups.into_iter().map(collect_values).collect()
}

fn list_model_runs(
    model: &mut MemoryStorage,
    replica: ReplicaId,
    query: Query,
) -> Option<Vec<BlockRun>> {
    model.start_query(0, replica, query);
    let Some(StorageEvent::QueryCompleted { result, .. }) = model.pop_event() else { panic!() };
    match result.ok()? {
        QueryResult::Blocks(runs) | QueryResult::Changes { runs, .. } => Some(runs),
        other => panic!("{other:?} has no values"),
    }
}

fn query_model(model: &mut MemoryStorage, replica: ReplicaId, query: Query) -> Option<Values> {
    list_model_runs(model, replica, query).map(collect_values)
}

struct PendingRead {
    replica: ReplicaId,
    blocks: Range<u64>,
    cut: LogIndex,
    /// The range's values after each mutation since the read started.
    history: Vec<Option<Values>>,
}

/// The faults of a machine with one disk.
pub trait Machine {
    type Disk: TestDisk;

    /// Ends the process that has `disk` open, and returns the disk for the next one.
    fn crash(&self, disk: Self::Disk, is_power_loss: bool) -> Self::Disk;
    fn stall_until(&self, disk: &mut Self::Disk, time: Duration);
    /// Makes a few of the next requests fail.
    fn inject_errors(&self, _disk: &mut Self::Disk, _rng: &mut Rng) {}
    /// With `None`, not even space that the engine frees becomes available.
    fn set_free_bytes(&self, disk: &mut Self::Disk, free_bytes: Option<u64>);
}

struct SimulatedMachine {
    /// How many consecutive writes or syncs an injected error fails, or zero for no errors.
    error_count: u32,
}

impl Machine for SimulatedMachine {
    type Disk = SimulatedDisk;

    fn crash(&self, mut disk: SimulatedDisk, is_power_loss: bool) -> SimulatedDisk {
        if is_power_loss {
            disk.lose_power()
        } else {
            disk.kill_process()
        }
        disk.stall_until(Duration::ZERO);
        disk
    }

    fn stall_until(&self, disk: &mut SimulatedDisk, time: Duration) {
        disk.stall_until(time);
    }

    fn inject_errors(&self, disk: &mut SimulatedDisk, rng: &mut Rng) {
        match (self.error_count > 0).then(|| rng.u8(..3)) {
            Some(0) => disk.fail_next_reads(rng.u64(..8), self.error_count.min(2).into()),
            Some(1) => disk.fail_next_writes(self.error_count),
            Some(_) => disk.fail_next_syncs(self.error_count),
            None => {}
        }
    }

    fn set_free_bytes(&self, disk: &mut SimulatedDisk, free_bytes: Option<u64>) {
        disk.set_capacity(free_bytes.map_or(0, |free_bytes| disk.get_used_bytes() + free_bytes));
    }
}

pub struct Scenario<M: Machine> {
    rng: Rng,
    machine: M,
    harness: Harness<M::Disk>,
    model: MemoryStorage,
    /// The model at the last restart, and the calls since then.
    restart_model: MemoryStorage,
    calls: Vec<(WalPosition, ReplicaId, Call)>,
    reads: BTreeMap<u64, PendingRead>,
    next_id: u64,
    /// Per seed, so that runs differ in how often writes collide and how long tails grow.
    hot_block_count: u64,
    commit_percent: u32,
    /// Writes whose data is staged, and that are appended later or never. Absent if none is staged.
    staged_calls: Option<Vec<(ReplicaId, Call)>>,
    /// The highest version that was drawn for each replica. Absent if the layers stay flat.
    max_versions: Option<BTreeMap<ReplicaId, LogIndex>>,
    /// They were released and are no longer dead. [`Storage::set_layers`] forbids storing them again.
    forgotten_versions: BTreeMap<ReplicaId, RangeSet<LogIndex>>,
}

fn build_simulated_scenario(seed: u64, error_count: u32) -> Scenario<SimulatedMachine> {
    let mut rng = Rng::with_seed(seed);
    let max_latency = Duration::from_micros([200, 5000][rng.usize(..2)]);
    let disk = SimulatedDisk::new(seed, SimulatedDiskOptions { max_latency, ..<_>::default() });
    Scenario::new(rng, SimulatedMachine { error_count }, disk)
}

impl<M: Machine> Scenario<M> {
    pub fn new(mut rng: Rng, machine: M, disk: M::Disk) -> Self {
        let options = EngineOptions {
            wal_bytes: [1 << 20, 1 << 20, 4 << 20][rng.usize(..3)],
            min_extent_blocks: [1, 8, u64::MAX][rng.usize(..3)],
            min_append_rate: if rng.clone().u8(..4) == 0 { 0 } else { 12_000 },
            ..EngineOptions::for_simulation()
        };
        Self {
            hot_block_count: [20, 600, 5000][rng.usize(..3)],
            commit_percent: [1, 10, 30][rng.usize(..3)],
            rng,
            machine,
            harness: Harness::open(disk, options),
            model: MemoryStorage::default(),
            restart_model: MemoryStorage::default(),
            calls: Vec::new(),
            reads: BTreeMap::new(),
            next_id: 0,
            staged_calls: None,
            max_versions: None,
            forgotten_versions: BTreeMap::new(),
        }
    }

    /// Stages the data of most writes before their mutation, as a shard does.
    pub fn enable_staging(&mut self) {
        self.staged_calls = Some(Vec::new());
    }

    /// Draws blocks near the start or around the end of the first extent.
    fn draw_blocks(&mut self, max_count: u64) -> Range<u64> {
        let center = [self.hot_block_count / 2, 16_384][self.rng.usize(..2)];
        let start = center - self.hot_block_count / 2 + self.rng.u64(..self.hot_block_count);
        let count = if self.rng.bool() { 1 } else { self.rng.u64(1..=max_count) };
        start..start + count
    }

    fn draw_discarded_blocks(&mut self) -> Range<u64> {
        match self.rng.u8(..10) {
            0 => 0..VOLUME_BLOCKS,
            1 => 16_384..32_768,
            2 | 3 => self.draw_blocks(3000),
            _ => self.draw_blocks(40),
        }
    }

    fn draw_call(&mut self, replica: ReplicaId) -> Call {
        let commit_index = self.model.get_progress(replica).unwrap().commit_index;
        let last_index = self.model.get_tail(replica).last().map_or(0, |entry| entry.index);
        let next_index = last_index.max(commit_index) + 1;
        let (seed, any_index) = (self.rng.u64(..), self.rng.u64(1..=next_index + 1));
        if self.rng.u32(..100) < self.commit_percent {
            return Call::Commit(next_index.saturating_sub(self.rng.u64(1..4)));
        }
        let index = if self.rng.u8(..8) == 0 { any_index } else { next_index };
        match self.rng.u32(..200) {
            0 => Call::Delete,
            1..4 => Call::DeleteRecord,
            4..12 => Call::PutRecord(seed as u8),
            12..18 => Call::Drop(next_index.saturating_sub(self.rng.u64(1..4))),
            18..20 => Call::MarkComplete(self.rng.u64(..=commit_index)),
            20..50 => {
                let blocks = self.draw_blocks(64);
                let (blocks, content) = match self.rng.u8(..4) {
                    0 => (self.draw_discarded_blocks(), BlockContent::Zero),
                    1 => (blocks, BlockContent::Corrupt),
                    _ => (blocks.clone(), BlockContent::Data(draw_data(blocks, seed))),
                };
                let (first_block, block_count) = (blocks.start, blocks.end - blocks.start);
                Call::Repair(BlockRun { first_block, block_count, version: any_index, content })
            }
            50..64 => Call::Append(build_entry(index, build_zero(self.draw_discarded_blocks()))),
            _ => {
                let blocks = self.draw_blocks(64);
                let (first_block, data) = (blocks.start, draw_data(blocks, seed));
                Call::Append(build_entry(index, Operation::Write { first_block, data }))
            }
        }
    }

    /// As [`Self::draw_call`], with changes of the layers. No version is both data and a discard, as
    /// in a real log: otherwise the result would depend on when a discard is written back.
    fn draw_layered_call(&mut self, replica: ReplicaId) -> Call {
        let max_versions = self.max_versions.as_mut().unwrap();
        let max_version = *max_versions.entry(replica).or_default();
        if self.rng.u8(..16) == 0 {
            let (layers, mut purged) = (
                self.model.get_layers(replica).unwrap(),
                self.harness.get_purged_versions(replica),
            );
            if self.model.get_tail(replica).iter().any(|entry| purged.contains(&entry.index)) {
                purged.clear();
            }
            return Call::SetLayers(draw_layers(&mut self.rng, layers, max_version, &purged));
        }
        let mut call = self.draw_call(replica);
        let (Call::Append(Entry { index: version, .. }) | Call::Repair(BlockRun { version, .. })) =
            call
        else {
            return call;
        };
        self.max_versions.as_mut().unwrap().insert(replica, max_version.max(version));
        let is_discard = version.is_multiple_of(5);
        let blocks = if is_discard { self.draw_discarded_blocks() } else { self.draw_blocks(64) };
        let operation = match is_discard {
            true => build_zero(blocks),
            false => Operation::Write {
                first_block: blocks.start,
                data: draw_data(blocks, self.rng.u64(..)),
            },
        };
        match &mut call {
            Call::Append(entry) => entry.operation = operation,
            Call::Repair(run) if !run.is_corrupt() => *run = build_entry(version, operation).into(),
            _ => {}
        }
        call
    }

    fn draw_cut(&mut self, replica: ReplicaId) -> LogIndex {
        let cuts = self.model.get_layers(replica).unwrap().get_cuts();
        if cuts.is_empty() || self.rng.u8(..3) == 0 {
            LIVE_CUT
        } else {
            cuts[self.rng.usize(..cuts.len())]
        }
    }

    fn call(&mut self, replica: ReplicaId, call: Call) {
        let forgotten = self.forgotten_versions.entry(replica).or_default();
        match &call {
            Call::Append(Entry { index: version, .. }) | Call::Repair(BlockRun { version, .. })
                if forgotten.contains(version) =>
            {
                return;
            }
            Call::SetLayers(layers) => {
                let released = self.model.get_layers(replica).unwrap().get_released_versions();
                forgotten
                    .extend(released.iter().flat_map(|it| layers.get_dead_versions().gaps(it)));
            }
            _ => {}
        }
        match call.clone().apply(&mut self.harness.engine, replica) {
            Ok(()) => call.clone().apply(&mut self.model, replica).unwrap(),
            Err(StorageError::Busy | StorageError::NoSpace) => return,
            Err(error) => panic!("{call:?} failed: {error}"),
        }
        self.calls.push((self.harness.get_position(), replica, call));
        for read in self.reads.values_mut().filter(|read| read.replica == replica) {
            let query = Query::new_blocks(read.blocks.clone(), read.cut);
            read.history.push(query_model(&mut self.model, replica, query));
        }
    }

    /// Returns whether the data of `call` is ready.
    fn stage_data(&mut self, replica: ReplicaId, call: &Call) -> bool {
        match call {
            Call::Append(Entry { operation: Operation::Write { first_block, data }, .. })
            | Call::Repair(BlockRun { first_block, content: BlockContent::Data(data), .. }) => {
                self.harness.stage_data(replica, *first_block, data)
            }
            _ => true,
        }
    }

    /// Stages most calls, and makes or abandons a random one of those that are staged.
    fn call_with_staging(&mut self, replica: ReplicaId, call: Call) {
        let Some(mut staged_calls) = self.staged_calls.take() else {
            return self.call(replica, call);
        };
        self.harness.set_priority([Priority::Light, Priority::Bulk][self.rng.usize(..2)]);
        if self.rng.u8(..8) == 0 || self.stage_data(replica, &call) {
            self.call(replica, call);
        } else {
            staged_calls.push((replica, call));
        }
        if !staged_calls.is_empty() && self.rng.bool() {
            let (replica, call) = staged_calls.swap_remove(self.rng.usize(..staged_calls.len()));
            let exists = self.model.get_progress(replica).is_some();
            match self.rng.u8(..16) {
                0 => {}
                number if number > 1 && !self.stage_data(replica, &call) => {
                    staged_calls.push((replica, call));
                }
                _ if exists => self.call(replica, call),
                _ => {}
            }
        }
        self.staged_calls = Some(staged_calls);
    }

    fn start_read(&mut self, replica: ReplicaId) {
        let blocks = self.draw_blocks(64);
        let cut = self.draw_cut(replica);
        let query = Query::new_blocks(blocks.clone(), cut);
        let history = vec![query_model(&mut self.model, replica, query.clone())];
        self.next_id += 1;
        self.harness.start_query(self.next_id, replica, query);
        self.reads.insert(self.next_id, PendingRead { replica, blocks, cut, history });
    }

    fn check_reads(&mut self) {
        self.harness.collect_events();
        for (token, result) in self.harness.results.drain(..) {
            let PendingRead { blocks, history, .. } = self.reads.remove(&token).unwrap();
            let Ok(QueryResult::Blocks(runs)) = result else {
                assert!(history.contains(&None), "a read of an existing replica gave {result:?}");
                continue;
            };
            assert!(runs.iter().flat_map(BlockRun::get_blocks).eq(blocks.clone()));
            let values = collect_values(runs);
            for block in blocks {
                let value = values.get(&block);
                let is_valid = history.iter().flatten().any(|values| values.get(&block) == value);
                assert!(is_valid, "block {block} never had the value {value:?}");
            }
        }
    }

    fn check_changes(
        &mut self,
        replica: ReplicaId,
        excluded_versions: RangeSet<LogIndex>,
        omits_data: bool,
    ) {
        let build_query = |start, max_bytes| Query::Changes {
            blocks: start..VOLUME_BLOCKS,
            excluded_versions: excluded_versions.clone(),
            max_bytes,
            omits_data,
        };
        let (mut all_runs, mut start) = (Vec::new(), 0);
        while start < VOLUME_BLOCKS {
            let result = self.harness.run_query(replica, build_query(start, 1 << 20));
            let Ok(QueryResult::Changes { runs, next_block }) = result else {
                panic!("{result:?}")
            };
            assert!(next_block > start);
            assert!(runs.is_sorted_by_key(|run| (run.first_block, run.version)));
            assert!(
                runs.iter()
                    .all(|run| start <= run.first_block && run.get_blocks().end <= next_block)
            );
            all_runs.extend(runs);
            start = next_block;
        }
        let expected = list_model_runs(&mut self.model, replica, build_query(0, u32::MAX)).unwrap();
        let layers = self.model.get_layers(replica).unwrap();
        let [actual, expected] = [all_runs, expected].map(|runs| collect_layers(runs, layers));
        for (actual, expected) in actual.iter().zip(&expected) {
            let difference = actual.iter().zip(expected.iter()).find(|(left, right)| left != right);
            assert_eq!((difference, actual.len()), (None, expected.len()));
        }
    }

    /// Checks the queries that only a replica with layers gets.
    fn check_layers(&mut self, replica: ReplicaId) {
        let layers = self.model.get_layers(replica).unwrap().clone();
        let (first_cut, second_cut) = (self.draw_cut(replica), self.draw_cut(replica));
        let (base_cut, cut) = (first_cut.min(second_cut), first_cut.max(second_cut));
        let values = self.read_model(replica, cut);
        self.check_extents(replica, &values, |blocks| Query::new_extents(blocks, cut));

        let base_values = self.read_model(replica, base_cut);
        let differences =
            list_differences(&mut self.harness, replica, 0..VOLUME_BLOCKS, base_cut, cut);
        for (blocks, (version, content)) in
            values.iter().filter(|it| it.1.1 != BlockContent::Corrupt)
        {
            for block in blocks.clone() {
                let is_changed = base_values.get(&block).unwrap().0 != *version;
                let expected = is_changed.then_some(*content == BlockContent::Zero);
                assert_eq!(differences.get(&block).copied(), expected, "block {block}");
            }
        }

        let query = Query::Changes {
            blocks: 0..VOLUME_BLOCKS,
            excluded_versions: RangeSet::new(),
            max_bytes: u32::MAX,
            omits_data: false,
        };
        let runs = list_model_runs(&mut self.model, replica, query).unwrap();
        let mut live_values = collect_layers(runs, &layers).pop().unwrap();
        let gaps = Vec::from_iter(live_values.gaps(&(0..VOLUME_BLOCKS)));
        live_values.extend(gaps.into_iter().map(|gap| (gap, (0, BlockContent::Zero))));
        self.check_extents(replica, &live_values, Query::LiveLayerExtents);
    }

    fn read_model(&mut self, replica: ReplicaId, cut: LogIndex) -> Values {
        query_model(&mut self.model, replica, Query::new_blocks(0..VOLUME_BLOCKS, cut)).unwrap()
    }

    fn check_extents(
        &mut self,
        replica: ReplicaId,
        values: &Values,
        build_query: impl Fn(Range<u64>) -> Query,
    ) {
        let mut start = 0;
        while start < VOLUME_BLOCKS {
            let result = self.harness.run_query(replica, build_query(start..VOLUME_BLOCKS));
            let Ok(QueryResult::Extents(extents)) = result else { panic!("{result:?}") };
            assert!(!extents.is_empty());
            for extent in extents {
                let blocks = start..start + extent.length / BLOCK_BYTES;
                for (_, (_, content)) in values.overlapping(&blocks) {
                    assert_eq!(*content == BlockContent::Zero, extent.is_zero, "in {blocks:?}");
                }
                start = blocks.end;
            }
        }
        assert_eq!(start, VOLUME_BLOCKS);
    }

    fn check_state(&mut self, checks_blocks: bool) {
        assert_eq!(self.harness.damaged, []);
        assert_eq!(self.harness.list_records(), self.model.list_records());
        assert_eq!(self.harness.list_replicas(), self.model.list_replicas());
        for replica in self.model.list_replicas() {
            assert_eq!(self.harness.get_progress(replica), self.model.get_progress(replica));
            assert_eq!(self.harness.get_tail(replica), self.model.get_tail(replica));
            assert_eq!(self.harness.get_layers(replica), self.model.get_layers(replica));
            if checks_blocks {
                let commit_index = self.model.get_progress(replica).unwrap().commit_index;
                let excluded_versions = 1..self.rng.u64(2..commit_index + 3);
                self.check_changes(replica, RangeSet::new(), false);
                self.check_changes(replica, RangeSet::new(), true);
                self.check_changes(replica, RangeSet::from_iter([excluded_versions]), false);
                let values = self.read_model(replica, LIVE_CUT);
                self.check_extents(replica, &values, Query::Extents);
                if self.max_versions.is_some() {
                    self.check_layers(replica);
                }
            }
        }
    }

    fn crash(mut self) -> Self {
        let durable_position = self.harness.get_durable_position();
        let options = self.harness.options;
        let disk = self.machine.crash(self.harness.engine.into_disk(), self.rng.u8(..3) != 0);
        self.harness = Harness::open(disk, options);
        let report = self.harness.check_space();
        assert!(report.is_clean(), "{report:?}");
        let position = self.harness.get_durable_position();
        assert!(position >= durable_position, "position {durable_position} fell to {position}");
        for (_, replica, call) in self.calls.drain(..).filter(|(other, ..)| *other <= position) {
            call.apply(&mut self.restart_model, replica).unwrap();
        }
        self.model = self.restart_model.clone();
        self.reads.clear();
        // Checking the blocks gives the write-back time to finish, which some crashes must not.
        let checks_blocks = self.rng.bool();
        self.check_state(checks_blocks);
        self
    }

    pub fn run(mut self, varies_capacity: bool) {
        for _ in 0..STEP_COUNT {
            let replicas = self.model.list_replicas();
            let Some(&replica) = self.rng.choice(&replicas).filter(|_| replicas.len() >= 2) else {
                self.next_id += 1;
                self.call(ReplicaId(self.next_id), Call::Create);
                continue;
            };
            match self.rng.u32(..1000) {
                0..12 => self = self.crash(),
                12..14 => self.check_state(true),
                14..17 => self.harness.run_for(Duration::from_millis(self.rng.u64(..15_000))),
                17..20 => {
                    let time = self.harness.now + Duration::from_secs(2);
                    self.machine.stall_until(self.harness.get_disk_mut(), time);
                }
                20..50 if varies_capacity => {
                    let free_bytes = [0, 100 << 10, 1 << 40, 1 << 40][self.rng.usize(..4)];
                    let free_bytes = (self.rng.u8(..8) != 0).then_some(free_bytes);
                    self.machine.set_free_bytes(self.harness.get_disk_mut(), free_bytes);
                }
                number @ 50..150 => {
                    self.harness.request_sync();
                    if number < 75 {
                        self.machine.inject_errors(self.harness.get_disk_mut(), &mut self.rng);
                    }
                }
                150..250 => self.start_read(replica),
                250..500 => (0..self.rng.u8(1..12)).for_each(|_| self.harness.run_step()),
                _ => {
                    let call = match self.max_versions {
                        Some(_) => self.draw_layered_call(replica),
                        None => self.draw_call(replica),
                    };
                    self.call_with_staging(replica, call);
                }
            }
            self.check_reads();
        }
        self.machine.set_free_bytes(self.harness.get_disk_mut(), Some(1 << 40));
        self.harness.sync();
        let mut scenario = self.crash();
        scenario.check_state(true);
        scenario.harness.checkpoint();
        let report = scenario.harness.check_space();
        assert!(report.is_clean(), "{report:?}");
        for replica in
            scenario.model.list_replicas().into_iter().filter(|_| scenario.max_versions.is_some())
        {
            let (engine, model) = (&scenario.harness, &scenario.model);
            assert_eq!(engine.get_purged_versions(replica), model.get_purged_versions(replica));
            assert_eq!(engine.get_layer_bytes(replica), model.get_layer_bytes(replica));
        }
        // The last punches must not have hit a block that is in use.
        scenario.crash().check_state(true);
    }
}

/// `QVOL_STORAGE_SEEDS` overrides `default_count`, with a count or with `START..END`.
pub fn run_seeds(default_count: u64, run_seed: impl Fn(u64) + Sync + RefUnwindSafe) {
    let text = std::env::var("QVOL_STORAGE_SEEDS").unwrap_or(default_count.to_string());
    let (start, end) = text.split_once("..").unwrap_or(("0", &text));
    let [start, end] = [start, end].map(|number| number.parse::<u64>().unwrap());
    let run_seed = &run_seed;
    let thread_count = thread::available_parallelism().map_or(1, usize::from).min(8);
    thread::scope(|scope| {
        for first_seed in start..start + thread_count as u64 {
            scope.spawn(move || {
                for seed in (first_seed..end).step_by(thread_count) {
                    let result = std::panic::catch_unwind(|| run_seed(seed));
                    assert!(result.is_ok(), "seed {seed} failed");
                }
            });
        }
    });
}

#[test]
fn state_after_a_crash_is_a_prefix_of_the_mutations() {
    run_seeds(DEFAULT_SEED_COUNT, |seed| build_simulated_scenario(seed, 0).run(false));
}

#[test]
fn staged_data_changes_no_state_until_its_mutation() {
    run_seeds(DEFAULT_SEED_COUNT / 2, |seed| {
        let mut scenario = build_simulated_scenario(seed, u32::from(seed % 4 == 0));
        scenario.enable_staging();
        scenario.run(seed % 4 == 1);
    });
}

#[test]
fn staged_data_survives_bursts_of_io_errors_on_a_full_disk() {
    run_seeds(DEFAULT_SEED_COUNT / 4, |seed| {
        let mut scenario = build_simulated_scenario(seed, 1 + seed as u32 % 5);
        scenario.enable_staging();
        scenario.run(seed % 2 == 0);
    });
}

#[test]
fn running_out_of_space_loses_and_damages_nothing() {
    run_seeds(DEFAULT_SEED_COUNT, |seed| build_simulated_scenario(seed, 0).run(true));
}

#[test]
fn transient_io_errors_lose_and_damage_nothing() {
    run_seeds(DEFAULT_SEED_COUNT / 2, |seed| build_simulated_scenario(seed, 1).run(false));
}

#[test]
fn layers_match_the_model_through_crashes_full_disks_and_io_errors() {
    run_seeds(DEFAULT_SEED_COUNT, |seed| {
        let mut scenario = build_simulated_scenario(seed, u32::from(seed % 5 == 0));
        scenario.max_versions = Some(BTreeMap::new());
        if seed % 3 == 0 {
            scenario.enable_staging();
        }
        scenario.run(seed % 2 == 0);
    });
}

/// In this run, four attempts in a row at a write-back each meet one error.
#[test]
fn sporadic_errors_in_consecutive_write_backs_damage_nothing() {
    build_simulated_scenario(538, 1).run(false);
}

/// In these runs, a rewrite or a cached read meets a repair with the version and the CRC32C of the old data.
#[test]
fn reads_see_repairs_that_change_only_the_data() {
    build_simulated_scenario(550, 1).run(false);
    for (seed, error_count, varies_capacity) in [(202, 3, true), (231, 0, false)] {
        let mut scenario = build_simulated_scenario(seed, error_count);
        scenario.enable_staging();
        scenario.run(varies_capacity);
    }
}

#[test]
fn bursts_of_io_errors_on_a_full_disk_lose_and_damage_nothing() {
    run_seeds(DEFAULT_SEED_COUNT / 4, |seed| {
        build_simulated_scenario(seed, 2 + seed as u32 % 5).run(seed % 2 == 0)
    });
}

#[test]
fn slow_read_of_the_table_does_not_cache_a_page_that_a_write_back_replaced() {
    // Every other read sees the data at its start, so in one round the last read returns old data.
    for earlier_read_count in 0..2 {
        let mut harness = Harness::create(EngineOptions::for_simulation());
        harness.write(FIRST, 0..2, 1);
        harness.checkpoint();
        let mut harness = harness.restart(|_| {});
        harness.write(FIRST, 0..1, 2);
        let delay = Duration::from_secs(5);
        harness.get_disk_mut().set_latency(delay, delay);
        (0..=earlier_read_count)
            .for_each(|token| harness.start_query(token, FIRST, Query::Blocks(1..2)));
        harness.get_disk_mut().set_latency(Duration::ZERO, Duration::ZERO);
        harness.run_until(|harness| harness.results.len() as u64 > earlier_read_count);
        assert_eq!(harness.get_backlog_bytes(), 0);
        harness.assert_data(FIRST, 0..1, 2);
    }
}
