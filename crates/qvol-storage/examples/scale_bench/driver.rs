//! The engine's event loop in virtual time.

use std::{collections::VecDeque, ops::Range, time::Duration};

use qvol_core::{
    BLOCK_SIZE, BlockData, BlockRun, Entry, Epoch, LogIndex, MAX_ENTRY_BLOCKS, Operation, Priority,
    Query, QueryResult, ReplicaId, Storage, StorageEvent, WalPosition,
};
use qvol_storage::{EngineOptions, MappedEngine};
use rustix::time::{ClockId, clock_gettime};

use crate::disk::MetadataDisk;

const MAX_WRITE_DEPTH: usize = 256;
/// The shortest and the longest time between two polls of a node.
const POLL_INTERVALS: Range<Duration> = Duration::from_micros(20)..Duration::from_millis(50);

type Engine = MappedEngine<MetadataDisk>;

#[derive(Default)]
pub struct Usage {
    pub cpu_time: Duration,
    pub longest_call: Duration,
    /// Of the caches and the buffers.
    pub peak_bytes: usize,
}

pub struct Driver {
    pub engine: Engine,
    pub usage: Usage,
    zeroes: BlockData,
    /// The highest version of each replica.
    pub versions: Vec<LogIndex>,
    staged_entries: VecDeque<(ReplicaId, Entry)>,
    unsynced_entries: VecDeque<(WalPosition, ReplicaId, LogIndex)>,
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("the time is positive")
}

fn stage_entry(engine: &mut Engine, replica: ReplicaId, entry: &Entry) -> bool {
    let Operation::Write { first_block, data } = &entry.operation else { return true };
    engine.stage_data(replica, *first_block, data)
}

impl Driver {
    pub fn open(disk: MetadataDisk, options: EngineOptions, versions: Vec<LogIndex>) -> Self {
        let start_time = get_cpu_time();
        let engine = MappedEngine::open(disk, options).expect("the disk is intact");
        let usage = Usage { cpu_time: get_cpu_time() - start_time, ..Usage::default() };
        let zeroes = BlockData::new(vec![0; MAX_ENTRY_BLOCKS as usize * BLOCK_SIZE].into());
        let (staged_entries, unsynced_entries) = <_>::default();
        Self { engine, usage, zeroes, versions, staged_entries, unsynced_entries }
    }

    pub fn get_time(&self) -> Duration {
        self.engine.get_disk().now
    }

    fn time_call<T>(&mut self, call: impl FnOnce(&mut Engine) -> T) -> T {
        let start_time = get_cpu_time();
        let result = call(&mut self.engine);
        let duration = get_cpu_time() - start_time;
        self.usage.cpu_time += duration;
        self.usage.longest_call = self.usage.longest_call.max(duration);
        result
    }

    fn run_iteration(&mut self, deadline: Duration) {
        self.time_call(Engine::submit);
        let disk = self.engine.get_disk_mut();
        disk.execute_requests();
        let time = disk.get_next_time().unwrap_or(deadline).min(deadline);
        let now = time.clamp(disk.now + POLL_INTERVALS.start, disk.now + POLL_INTERVALS.end);
        disk.now = now;
        let mut unsynced_entries = std::mem::take(&mut self.unsynced_entries);
        self.time_call(|engine| {
            engine.complete(now);
            while let Some((_, replica, index)) =
                unsynced_entries.pop_front_if(|it| it.0 <= engine.get_durable_position())
            {
                engine.commit_entries(replica, index);
            }
        });
        self.unsynced_entries = unsynced_entries;
        self.usage.peak_bytes = self.usage.peak_bytes.max(self.engine.get_memory_bytes());
        while let Some((replica, entry)) = (self.staged_entries)
            .pop_front_if(|(replica, entry)| stage_entry(&mut self.engine, *replica, entry))
        {
            self.append_entry(replica, entry);
        }
    }

    fn run_while(&mut self, condition: impl Fn(&Self) -> bool) {
        while condition(self) {
            self.run_iteration(Duration::MAX);
        }
    }

    pub fn run_until(&mut self, deadline: Duration) {
        while self.get_time() < deadline {
            self.run_iteration(deadline);
        }
    }

    pub fn wait_for_checkpoint(&mut self) {
        self.engine.request_sync();
        self.run_while(|it| {
            it.count_entries() > 0 || it.engine.get_backlog_bytes() > 0 || it.engine.is_reclaiming()
        });
    }

    pub fn wait_for_rewriting(&mut self) {
        /// Exceeds the pause after a burst. Ranges may remain, if the free space is too fragmented.
        const IDLE_TIME: Duration = Duration::from_secs(15);
        self.wait_for_checkpoint();
        let mut last_count = None;
        while last_count != Some(self.engine.get_disk().reads.request_count) {
            last_count = Some(self.engine.get_disk().reads.request_count);
            self.run_until(self.get_time() + IDLE_TIME);
        }
    }

    fn advance_version(&mut self, replica: ReplicaId, step: u64) -> LogIndex {
        self.versions[replica.0 as usize] += step;
        self.versions[replica.0 as usize]
    }

    fn count_entries(&self) -> usize {
        self.staged_entries.len() + self.unsynced_entries.len()
    }

    fn append_entry(&mut self, replica: ReplicaId, entry: Entry) {
        let index = entry.index;
        self.time_call(|engine| engine.append_entry(replica, entry)).expect("the disk has room");
        self.unsynced_entries.push_back((self.engine.request_sync(), replica, index));
    }

    pub fn apply_operation(&mut self, replica: ReplicaId, operation: Operation) {
        self.run_while(|it| {
            it.engine.get_capacity(Priority::Bulk) == 0 || it.count_entries() >= MAX_WRITE_DEPTH
        });
        let index = self.advance_version(replica, 1);
        let entry = Entry { epoch: Epoch::default(), index, operation };
        if stage_entry(&mut self.engine, replica, &entry) && self.staged_entries.is_empty() {
            self.append_entry(replica, entry);
        } else {
            self.staged_entries.push_back((replica, entry));
        }
    }

    pub fn write_blocks(&mut self, replica: ReplicaId, blocks: Range<u64>) {
        let data = self.zeroes.slice(0..(blocks.end - blocks.start) as usize);
        self.apply_operation(replica, Operation::Write { first_block: blocks.start, data });
    }

    /// Stores an extent at `first_block` as a large write does. With `is_aged`, each block has another
    /// version than the one before, as after small overwrites of all of them.
    pub fn fill_extent(&mut self, replica: ReplicaId, first_block: u64, is_aged: bool) {
        let version = self.advance_version(replica, 2);
        let step = if is_aged { 1 } else { MAX_ENTRY_BLOCKS };
        let runs = (0..MAX_ENTRY_BLOCKS / step).map(|index| (step, version - index % 2));
        let checksum = self.zeroes.checksums[0];
        while self.engine.get_capacity(Priority::Bulk) == 0
            || !self.engine.map_unwritten_extent(replica, first_block, runs.clone(), checksum)
        {
            self.engine.request_sync();
            self.run_iteration(Duration::MAX);
        }
    }

    pub fn run_query(&mut self, replica: ReplicaId, query: Query) -> QueryResult {
        self.time_call(|engine| engine.start_query(0, replica, query));
        loop {
            match self.engine.pop_event() {
                Some(StorageEvent::QueryCompleted { result: Ok(result), .. }) => return result,
                Some(event) => panic!("unexpected event {event:?}"),
                None => self.run_iteration(Duration::MAX),
            }
        }
    }

    pub fn read_blocks(&mut self, replica: ReplicaId, blocks: Range<u64>) {
        let result = self.run_query(replica, Query::Blocks(blocks));
        let is_intact = |run: &BlockRun| run.get_payload_bytes() > 0;
        assert!(matches!(&result, QueryResult::Blocks(runs) if runs.iter().all(is_intact)));
    }
}
