//! One engine's event loop, load and expected content.

use std::{
    collections::VecDeque,
    path::Path,
    time::{Duration, Instant},
};

use hdrhistogram::Histogram;
use qvol_core::{
    BLOCK_SIZE, BlockContent, BlockData, Entry, Epoch, Layers, LogIndex, MAX_ENTRY_BLOCKS,
    Operation, Priority, Query, QueryResult, ReplicaId, Storage, StorageEvent, WalPosition,
};
use qvol_storage::{Backend, EngineOptions, FileDisk, FileDiskOptions, MappedEngine};
use rustix::time::{ClockId, clock_gettime};
use slab::Slab;

use crate::Arguments;

/// Data comes from a pool of random blocks, so that making it adds nothing to the measured CPU time.
const POOL_BLOCKS: u64 = 1021;
const VERIFIED_READ_COUNT: u64 = 20_000;
const SCATTERING_PRIME: u64 = 2_654_435_761;
/// Stands for the block of the pool in a discard.
const NO_POOL_BLOCK: u16 = u16::MAX;
const LIGHT_WRITE_INTERVAL: Duration = Duration::from_millis(10);

/// In microseconds.
#[derive(Clone)]
pub struct Latencies {
    pub heavy: Histogram<u64>,
    pub light: Histogram<u64>,
    /// The most CPU time of one call of the engine's event loop.
    pub longest_call: Duration,
    /// From the start of the load until nothing was left to free.
    pub release_time: Option<Duration>,
}

pub struct Driver<'a> {
    arguments: &'a Arguments,
    engine: MappedEngine<FileDisk>,
    start_time: Instant,
    rng: fastrand::Rng,
    pool: BlockData,
    /// By volume, then by block: the index of the last write and the block of the pool that it wrote.
    expected: Vec<Vec<(u32, u16)>>,
    last_indexes: Vec<LogIndex>,
    request_count: u64,
    /// The entries that wait for capacity, and then those that wait for their payload's write.
    waiting_entries: VecDeque<(u64, Entry, Instant)>,
    staged_entries: VecDeque<(u64, Entry, Instant)>,
    writes: VecDeque<(WalPosition, u64, LogIndex, Instant)>,
    /// The requests of the heavy volumes that have not completed.
    request_depth: usize,
    has_light_writer: bool,
    /// Absent while a light write runs, or if there is no light writer.
    next_light_time: Option<Instant>,
    reads: Slab<(u64, Instant)>,
    latencies: Latencies,
}

fn open_engine(path: &Path, arguments: &Arguments) -> MappedEngine<FileDisk> {
    let backend = if arguments.threads { Backend::Threads } else { Backend::IoUring };
    let capacity_limit = arguments.capacity_mib.map(|mib| mib << 20);
    let disk = FileDisk::open(path, FileDiskOptions { may_format: true, backend, capacity_limit });
    let mut options = EngineOptions { wal_bytes: arguments.wal_mib << 20, ..<_>::default() };
    if arguments.no_bypass {
        options.min_extent_blocks = u64::MAX;
    }
    options.min_append_rate = arguments.min_append_rate;
    options.table_cache_bytes = arguments.table_cache_mib << 20;
    disk.and_then(|disk| MappedEngine::open(disk, options))
        .unwrap_or_else(|error| panic!("{error}"))
}

impl<'a> Driver<'a> {
    pub fn create(path: &Path, arguments: &'a Arguments) -> Self {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut pool = vec![0; (POOL_BLOCKS + MAX_ENTRY_BLOCKS) as usize * BLOCK_SIZE];
        rng.fill(&mut pool);
        let volume_blocks = arguments.volume_mib as usize * 256;
        let histogram = Histogram::new(3).expect("3 digits are supported");
        let mut driver = Self {
            arguments,
            engine: open_engine(path, arguments),
            start_time: Instant::now(),
            rng,
            pool: BlockData::new(pool.into()),
            expected: (0..=arguments.volumes).map(|_| vec![(0, 0); volume_blocks]).collect(),
            last_indexes: vec![0; arguments.volumes as usize + 1],
            request_count: 0,
            waiting_entries: VecDeque::new(),
            staged_entries: VecDeque::new(),
            writes: VecDeque::new(),
            request_depth: 0,
            has_light_writer: false,
            next_light_time: None,
            reads: Slab::new(),
            latencies: Latencies {
                heavy: histogram.clone(),
                light: histogram,
                longest_call: Duration::ZERO,
                release_time: None,
            },
        };
        for volume in 0..=arguments.volumes {
            driver.engine.create_replica(ReplicaId(volume)).expect("the replica is new");
        }
        if let Some(block_count) = arguments.pinned_blocks {
            driver.pin_space(block_count);
        }
        if !arguments.no_prefill {
            driver.prefill_volumes();
        }
        driver.wait_for_depth(0);
        (0..arguments.snapshots).for_each(|_| driver.add_snapshot());
        if arguments.read {
            driver.wait_for_checkpoint();
        }
        (driver.request_count, driver.has_light_writer) = (0, arguments.light);
        driver.next_light_time = arguments.light.then(Instant::now);
        driver
    }

    pub fn run_load(&mut self, duration: Duration) -> Latencies {
        self.latencies.heavy.reset();
        self.latencies.light.reset();
        self.latencies.longest_call = Duration::ZERO;
        self.latencies.release_time = None;
        let start_time = Instant::now();
        while start_time.elapsed() < duration {
            if !self.engine.is_reclaiming() {
                self.latencies.release_time.get_or_insert_with(|| start_time.elapsed());
            }
            while self.request_depth < self.arguments.depth {
                let (volume, block) = self.draw_request();
                if self.arguments.read {
                    self.start_read(volume, block, self.arguments.blocks);
                } else if self.arguments.discard {
                    self.start_discard(volume, block, self.arguments.blocks);
                } else {
                    self.start_write(volume, block, self.arguments.blocks);
                }
            }
            self.handle_results();
            if self.request_depth >= self.arguments.depth {
                self.run_iteration();
            }
        }
        self.latencies.clone()
    }

    /// Returns how long that took.
    pub fn finish_writes(&mut self, waits_for_rewriting: bool) -> Duration {
        let start_time = Instant::now();
        self.next_light_time = None;
        self.wait_for_checkpoint();
        while waits_for_rewriting && self.engine.has_fragments() {
            self.run_iteration();
        }
        self.wait_for_checkpoint();
        start_time.elapsed()
    }

    /// Returns MiB a second.
    pub fn measure_sequential_reads(&mut self) -> f64 {
        let (start_time, Arguments { volumes, volume_mib, .. }) = (Instant::now(), self.arguments);
        for volume in 0..*volumes {
            for block in (0..volume_mib * 256).step_by(MAX_ENTRY_BLOCKS as usize) {
                self.start_read(volume, block, MAX_ENTRY_BLOCKS);
                self.wait_for_depth(15);
            }
        }
        self.wait_for_depth(0);
        (volumes * volume_mib) as f64 / start_time.elapsed().as_secs_f64()
    }

    pub fn release_snapshots(&mut self) {
        for volume in 0..self.arguments.volumes {
            self.engine.set_layers(ReplicaId(volume), Layers::default());
        }
    }

    /// No write may be in flight.
    fn add_snapshot(&mut self) {
        let Arguments { volumes, snapshot_writes, .. } = *self.arguments;
        for (replica, &cut) in (0..volumes).map(ReplicaId).zip(&self.last_indexes) {
            let cuts = self.engine.get_layers(replica).expect("the replica exists").get_cuts();
            let layers = Layers::new([cuts, &[cut]].concat(), <_>::default(), <_>::default());
            self.engine.set_layers(replica, layers);
        }
        self.overwrite_blocks(snapshot_writes);
        self.wait_for_depth(0);
    }

    /// Writes `count` single blocks in each volume.
    fn overwrite_blocks(&mut self, count: u64) {
        let Arguments { volumes, volume_mib, aging_zipf, .. } = *self.arguments;
        for number in 0..count * volumes {
            let block = self.draw_slot(volume_mib * 256, aging_zipf);
            self.start_write(number % volumes, block, 1);
            self.wait_for_depth(255);
        }
    }

    /// Returns how long opening took.
    pub fn restart_and_verify(mut self, path: &Path) -> Duration {
        self.wait_for_depth(0);
        while !self.writes.is_empty() {
            self.run_iteration();
        }
        self.next_light_time = None;
        drop(self.engine);
        self.start_time = Instant::now();
        self.engine = open_engine(path, self.arguments);
        let restart_time = self.start_time.elapsed();
        for (volume, &index) in (0..).zip(&self.last_indexes) {
            self.engine.commit_entries(ReplicaId(volume), index);
        }
        for _ in 0..VERIFIED_READ_COUNT / self.arguments.blocks {
            let (volume, block) = self.draw_request();
            self.start_read(volume, block, self.arguments.blocks);
            self.wait_for_depth(32);
        }
        self.start_read(self.arguments.volumes, 0, MAX_ENTRY_BLOCKS);
        self.wait_for_depth(0);
        restart_time
    }

    fn draw_request(&mut self) -> (u64, u64) {
        let Arguments { volumes, volume_mib, blocks, zipf, sequential, .. } = *self.arguments;
        let slot_count = volume_mib * 256 / blocks;
        // Sequential entries come in groups that form a request of 1 MiB.
        let group_length = if sequential { 256 / blocks } else { 1 };
        let (request_count, group_index) =
            (self.request_count / group_length, self.request_count % group_length);
        self.request_count += 1;
        let slot = if sequential {
            request_count / volumes * group_length + group_index
        } else if self.arguments.discard {
            request_count / volumes * 2
        } else {
            self.draw_slot(slot_count, zipf)
        };
        (request_count % volumes, slot % slot_count * blocks)
    }

    fn draw_slot(&mut self, slot_count: u64, zipf: f64) -> u64 {
        if zipf == 0.0 {
            return self.rng.u64(..slot_count);
        }
        // Inverts the distribution function of a power law, then scatters the ranks.
        let get_power = |rank: f64| rank.powf(1.0 - zipf);
        let (low, high) = (get_power(0.5), get_power(slot_count as f64 + 0.5));
        let rank = (low + self.rng.f64() * (high - low)).powf(1.0 / (1.0 - zipf)).round();
        rank as u64 * SCATTERING_PRIME % slot_count
    }

    fn prefill_volumes(&mut self) {
        let Arguments { volumes, volume_mib, scattered_prefill, aging_writes, .. } =
            *self.arguments;
        let (block_count, step) =
            (volume_mib * 256, if scattered_prefill { 1 } else { MAX_ENTRY_BLOCKS });
        for volume in 0..volumes {
            for index in (0..block_count).step_by(step as usize) {
                let block =
                    if scattered_prefill { index * SCATTERING_PRIME % block_count } else { index };
                self.start_write(volume, block, step);
                self.wait_for_depth(if scattered_prefill { 255 } else { 31 });
            }
        }
        self.overwrite_blocks(aging_writes);
    }

    /// Uses the light writer's volume, beyond the blocks that it writes.
    fn pin_space(&mut self, piece_block_count: u64) {
        let (volume, mut end) = (self.arguments.volumes, 256);
        while !self.engine.get_space().is_full {
            self.expected[volume as usize].resize((end + MAX_ENTRY_BLOCKS) as usize, (0, 0));
            self.start_write(volume, end, MAX_ENTRY_BLOCKS);
            self.wait_for_depth(31);
            end += MAX_ENTRY_BLOCKS;
        }
        for block in (256..end).step_by(piece_block_count as usize) {
            if self.rng.u8(..4) > 0 {
                self.start_discard(volume, block, piece_block_count.min(end - block));
                self.wait_for_depth(255);
            }
        }
        self.wait_for_checkpoint();
    }

    fn wait_for_checkpoint(&mut self) {
        while self.request_depth > 0
            || self.engine.get_backlog_bytes() > 0
            || self.engine.is_reclaiming()
        {
            self.run_iteration();
        }
    }

    fn start_write(&mut self, volume: u64, first_block: u64, block_count: u64) {
        let entry = self.build_write(volume, first_block, block_count);
        self.request_depth += 1;
        self.waiting_entries.push_back((volume, entry, Instant::now()));
    }

    fn start_discard(&mut self, volume: u64, first_block: u64, block_count: u64) {
        let operation = Operation::Zero { first_block, block_count };
        let entry = self.build_entry(volume, operation, |_| NO_POOL_BLOCK);
        self.request_depth += 1;
        self.waiting_entries.push_back((volume, entry, Instant::now()));
    }

    fn build_write(&mut self, volume: u64, first_block: u64, block_count: u64) -> Entry {
        let pool_block = self.rng.u64(..POOL_BLOCKS);
        let data = self.pool.slice(pool_block as usize..(pool_block + block_count) as usize);
        let operation = Operation::Write { first_block, data };
        self.build_entry(volume, operation, |offset| (pool_block + offset) as u16)
    }

    /// `get_pool_block` gives the content at each offset within `operation`.
    fn build_entry(
        &mut self,
        volume: u64,
        operation: Operation,
        get_pool_block: impl Fn(u64) -> u16,
    ) -> Entry {
        self.last_indexes[volume as usize] += 1;
        let index = self.last_indexes[volume as usize];
        for (block, offset) in operation.get_blocks().zip(0..) {
            self.expected[volume as usize][block as usize] = (index as u32, get_pool_block(offset));
        }
        Entry { epoch: Epoch::default(), index, operation }
    }

    fn append_entry(&mut self, volume: u64, entry: Entry, start_time: Instant) {
        let index = entry.index;
        self.engine.append_entry(ReplicaId(volume), entry).expect("the engine refused a write");
        self.writes.push_back((self.engine.request_sync(), volume, index, start_time));
    }

    /// Admits the waiting entries as a shard does.
    fn admit_entries(&mut self) {
        let stage_entry =
            |engine: &mut MappedEngine<_>, volume, entry: &Entry| match &entry.operation {
                Operation::Write { first_block, data } => {
                    engine.stage_data(ReplicaId(volume), *first_block, data)
                }
                Operation::Zero { .. } => true,
            };
        if self.engine.get_capacity(Priority::Light) > 0
            && let Some(start_time) = self.next_light_time.take_if(|time| *time <= Instant::now())
        {
            let (volume, block) = (self.arguments.volumes, self.rng.u64(..256));
            let entry = self.build_write(volume, block, 1);
            self.engine.set_priority(Priority::Light);
            self.append_entry(volume, entry, start_time);
            self.engine.set_priority(Priority::Bulk);
        }
        while let Some((volume, entry, start_time)) = (self.staged_entries)
            .pop_front_if(|(volume, entry, _)| stage_entry(&mut self.engine, *volume, entry))
        {
            self.append_entry(volume, entry, start_time);
        }
        while self.engine.get_capacity(Priority::Bulk) > 0
            && let Some((volume, entry, start_time)) = self.waiting_entries.pop_front()
        {
            if stage_entry(&mut self.engine, volume, &entry) && self.staged_entries.is_empty() {
                self.append_entry(volume, entry, start_time);
            } else {
                self.staged_entries.push_back((volume, entry, start_time));
            }
        }
    }

    fn start_read(&mut self, volume: u64, first_block: u64, block_count: u64) {
        let token = self.reads.insert((volume, Instant::now())) as u64;
        let query = Query::Blocks(first_block..first_block + block_count);
        self.request_depth += 1;
        self.engine.start_query(token, ReplicaId(volume), query);
    }

    fn wait_for_depth(&mut self, depth: usize) {
        self.handle_results();
        while self.request_depth > depth {
            self.run_iteration();
        }
    }

    fn run_iteration(&mut self) {
        self.admit_entries();
        self.time_call(MappedEngine::submit);
        let light_delay = (self.next_light_time)
            .filter(|_| self.engine.get_capacity(Priority::Light) > 0)
            .map(|time| time.saturating_duration_since(Instant::now()));
        let delay = light_delay.unwrap_or(Duration::from_millis(50));
        self.engine.get_disk().wait_for_signal(delay);
        let now = self.start_time.elapsed();
        self.time_call(|engine| engine.complete(now));
        self.handle_results();
    }

    fn time_call(&mut self, call: impl FnOnce(&mut MappedEngine<FileDisk>)) {
        let get_time =
            || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let start_time = get_time();
        call(&mut self.engine);
        self.latencies.longest_call = self.latencies.longest_call.max(get_time() - start_time);
    }

    fn handle_results(&mut self) {
        let (now, durable_position) = (Instant::now(), self.engine.get_durable_position());
        while let Some((_, volume, index, start_time)) =
            self.writes.pop_front_if(|write| write.0 <= durable_position)
        {
            self.engine.commit_entries(ReplicaId(volume), index);
            let latency = (now - start_time).as_micros() as u64;
            if volume == self.arguments.volumes && self.has_light_writer {
                self.latencies.light += latency;
                self.next_light_time = Some(now + LIGHT_WRITE_INTERVAL);
            } else {
                self.latencies.heavy += latency;
                self.request_depth -= 1;
            }
        }
        while let Some(event) = self.engine.pop_event() {
            let StorageEvent::QueryCompleted { token, result: Ok(QueryResult::Blocks(runs)) } =
                event
            else {
                panic!("unexpected event {event:?}");
            };
            let (volume, start_time) = self.reads.remove(token as usize);
            self.latencies.heavy += (now - start_time).as_micros() as u64;
            self.request_depth -= 1;
            for run in runs {
                let (version, pool_block) =
                    self.expected[volume as usize][run.first_block as usize];
                let pool_blocks =
                    pool_block.into()..usize::from(pool_block) + run.block_count as usize;
                let content = match (version, pool_block) {
                    (0, _) | (_, NO_POOL_BLOCK) => BlockContent::Zero,
                    _ => BlockContent::Data(self.pool.slice(pool_blocks)),
                };
                assert_eq!((run.version, run.content), (version.into(), content));
            }
        }
    }
}
