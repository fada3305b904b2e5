//! One engine's event loop, load and expected content.

use std::{
    collections::VecDeque,
    path::Path,
    time::{Duration, Instant},
};

use hdrhistogram::Histogram;
use qvol_core::{
    BLOCK_SIZE, BlockContent, BlockData, Entry, Epoch, LogIndex, MAX_ENTRY_BLOCKS, Operation,
    Query, QueryResult, ReplicaId, Storage, StorageEvent, WalPosition,
};
use qvol_storage::{Backend, Engine, EngineOptions, FileDisk, FileDiskOptions};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use slab::Slab;

use crate::Arguments;

/// Data comes from a pool of random blocks, so that making it adds nothing to the measured CPU time.
const POOL_BLOCKS: u64 = 1021;
const VERIFIED_READ_COUNT: u64 = 20_000;

pub struct Driver<'a> {
    arguments: &'a Arguments,
    engine: Engine<FileDisk>,
    start_time: Instant,
    rng: fastrand::Rng,
    pool: BlockData,
    /// By volume, then by block: the index of the last write and the block of the pool that it wrote.
    expected: Vec<Vec<(u32, u16)>>,
    last_indexes: Vec<LogIndex>,
    request_count: u64,
    writes: VecDeque<(WalPosition, u64, LogIndex, Instant)>,
    reads: Slab<(u64, Instant)>,
    latencies: Histogram<u64>,
}

fn open_engine(path: &Path, arguments: &Arguments) -> Engine<FileDisk> {
    let backend = if arguments.threads { Backend::Threads } else { Backend::IoUring };
    let disk =
        FileDisk::open(path, FileDiskOptions { may_format: true, backend, ..<_>::default() });
    let mut options = EngineOptions { wal_bytes: arguments.wal_mib << 20, ..<_>::default() };
    if arguments.no_bypass {
        options.min_bypass_blocks = u64::MAX;
    }
    disk.and_then(|disk| Engine::open(disk, options)).unwrap_or_else(|error| panic!("{error}"))
}

impl<'a> Driver<'a> {
    pub fn create(path: &Path, arguments: &'a Arguments) -> Self {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut pool = vec![0; (POOL_BLOCKS + MAX_ENTRY_BLOCKS) as usize * BLOCK_SIZE];
        rng.fill(&mut pool);
        let volume_blocks = arguments.volume_mib as usize * 256;
        let mut driver = Self {
            arguments,
            engine: open_engine(path, arguments),
            start_time: Instant::now(),
            rng,
            pool: BlockData::new(pool.into()),
            expected: (0..arguments.volumes).map(|_| vec![(0, 0); volume_blocks]).collect(),
            last_indexes: vec![0; arguments.volumes as usize],
            request_count: 0,
            writes: VecDeque::new(),
            reads: Slab::new(),
            latencies: Histogram::new(3).expect("3 digits are supported"),
        };
        for volume in 0..arguments.volumes {
            driver.engine.create_replica(ReplicaId(volume)).expect("the replica is new");
            for block in (0..volume_blocks as u64).step_by(64).filter(|_| !arguments.no_prefill) {
                driver.start_write(volume, block, 64);
                driver.wait_for_depth(31);
            }
        }
        driver.wait_for_depth(0);
        while arguments.read && driver.engine.get_backlog_bytes() > 0 {
            driver.run_iteration();
        }
        driver
    }

    /// Returns the latencies in microseconds.
    pub fn run_load(&mut self, duration: Duration) -> Histogram<u64> {
        self.latencies.reset();
        let deadline = Instant::now() + duration;
        while Instant::now() < deadline {
            while self.writes.len() + self.reads.len() < self.arguments.depth {
                let (volume, block) = self.draw_request();
                if self.arguments.read {
                    self.start_read(volume, block, self.arguments.blocks);
                } else {
                    self.start_write(volume, block, self.arguments.blocks);
                }
            }
            self.wait_for_depth(self.arguments.depth - 1);
        }
        self.latencies.clone()
    }

    /// Returns how long opening took.
    pub fn restart_and_verify(mut self, path: &Path) -> Duration {
        self.wait_for_depth(0);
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
        } else if zipf == 0.0 {
            self.rng.u64(..slot_count)
        } else {
            // Inverts the distribution function of a power law, then scatters the ranks.
            let get_power = |rank: f64| rank.powf(1.0 - zipf);
            let (low, high) = (get_power(0.5), get_power(slot_count as f64 + 0.5));
            let rank = (low + self.rng.f64() * (high - low)).powf(1.0 / (1.0 - zipf)).round();
            rank as u64 * 2_654_435_761
        };
        (request_count % volumes, slot % slot_count * blocks)
    }

    fn start_write(&mut self, volume: u64, first_block: u64, block_count: u64) {
        self.last_indexes[volume as usize] += 1;
        let (index, pool_block) = (self.last_indexes[volume as usize], self.rng.u64(..POOL_BLOCKS));
        for offset in 0..block_count {
            self.expected[volume as usize][(first_block + offset) as usize] =
                (index as u32, (pool_block + offset) as u16);
        }
        let data = self.pool.slice(pool_block as usize..(pool_block + block_count) as usize);
        let entry = Entry {
            epoch: Epoch::default(),
            index,
            operation: Operation::Write { first_block, data },
        };
        self.engine.append_entry(ReplicaId(volume), entry).expect("the engine refused a write");
        self.writes.push_back((self.engine.request_sync(), volume, index, Instant::now()));
    }

    fn start_read(&mut self, volume: u64, first_block: u64, block_count: u64) {
        let token = self.reads.insert((volume, Instant::now())) as u64;
        let query = Query::Blocks(first_block..first_block + block_count);
        self.engine.start_query(token, ReplicaId(volume), query);
    }

    fn wait_for_depth(&mut self, depth: usize) {
        self.handle_results();
        while self.writes.len() + self.reads.len() > depth {
            self.run_iteration();
        }
    }

    fn run_iteration(&mut self) {
        self.engine.submit();
        let timeout = Timespec { tv_sec: 0, tv_nsec: 50_000_000 };
        _ = poll(&mut [PollFd::new(self.engine.get_disk(), PollFlags::IN)], Some(&timeout));
        self.engine.complete(self.start_time.elapsed());
        self.handle_results();
    }

    fn handle_results(&mut self) {
        let (now, durable_position) = (Instant::now(), self.engine.get_durable_position());
        while let Some((_, volume, index, start_time)) =
            self.writes.pop_front_if(|write| write.0 <= durable_position)
        {
            self.engine.commit_entries(ReplicaId(volume), index);
            self.latencies += (now - start_time).as_micros() as u64;
        }
        while let Some(event) = self.engine.pop_event() {
            let StorageEvent::QueryCompleted { token, result: Ok(QueryResult::Blocks(runs)) } =
                event
            else {
                panic!("unexpected event {event:?}");
            };
            let (volume, start_time) = self.reads.remove(token as usize);
            self.latencies += (now - start_time).as_micros() as u64;
            for run in runs {
                let (version, pool_block) =
                    self.expected[volume as usize][run.first_block as usize];
                let pool_blocks =
                    pool_block.into()..usize::from(pool_block) + run.block_count as usize;
                let content = match version {
                    0 => BlockContent::Zero,
                    _ => BlockContent::Data(self.pool.slice(pool_blocks)),
                };
                assert_eq!((run.version, run.content), (version.into(), content));
            }
        }
    }
}
