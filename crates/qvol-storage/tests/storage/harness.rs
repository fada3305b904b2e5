//! Drives an engine as a node's event loop would.

use std::{
    ops::{Deref, DerefMut, Range},
    time::Duration,
};

use qvol_core::{
    BLOCK_SIZE, BlockChecksum, BlockContent, BlockData, BlockRun, Entry, Epoch, LogIndex,
    Operation, Priority, Query, QueryResult, ReplicaId, Storage, StorageError, StorageEvent,
    compute_checksum,
};
use qvol_storage::{
    Disk, EngineOptions, FileDisk, FileId, MappedEngine, SimulatedDisk, SimulatedDiskOptions,
    SpaceReport,
};

pub const FIRST: ReplicaId = ReplicaId(1);
pub const SECOND: ReplicaId = ReplicaId(2);
/// Above every index that a test writes.
pub const RECOVERY_INDEX: u64 = 1 << 40;
/// From this seed on, each block of [`build_data`] has a zero block's CRC32C if `seed % 3` is 0, and
/// all share another if it is 1. So does any mix of their sectors.
pub const COLLIDING_SEED: u64 = 3000;
/// The node polls at least this often.
const TICK: Duration = Duration::from_millis(50);
const MAX_STEP_COUNT: u32 = 1_000_000;

pub trait TestDisk: Disk {
    /// Waits for a completion or a tick, and returns the new time.
    fn wait(&self, now: Duration) -> Duration;
}

impl TestDisk for SimulatedDisk {
    fn wait(&self, now: Duration) -> Duration {
        self.get_next_deadline().unwrap_or(Duration::MAX).clamp(now, now + TICK)
    }
}

impl TestDisk for FileDisk {
    /// Time is virtual here too, so that the engine's timeouts do not slow the tests.
    fn wait(&self, now: Duration) -> Duration {
        let is_readable = self.wait_for_signal(Duration::from_millis(1));
        now + if is_readable { Duration::from_millis(1) } else { TICK }
    }
}

pub struct Harness<D = SimulatedDisk> {
    pub engine: MappedEngine<D>,
    pub options: EngineOptions,
    pub now: Duration,
    pub damaged: Vec<ReplicaId>,
    pub results: Vec<(u64, Result<QueryResult, StorageError>)>,
}

impl<D> Deref for Harness<D> {
    type Target = MappedEngine<D>;

    fn deref(&self) -> &MappedEngine<D> {
        &self.engine
    }
}

impl<D> DerefMut for Harness<D> {
    fn deref_mut(&mut self) -> &mut MappedEngine<D> {
        &mut self.engine
    }
}

impl Harness {
    /// Returns a simulated engine with the empty replicas [`FIRST`] and [`SECOND`].
    pub fn create(options: EngineOptions) -> Self {
        let mut harness =
            Self::open(SimulatedDisk::new(1, SimulatedDiskOptions::default()), options);
        harness.create_replica(FIRST).unwrap();
        harness.create_replica(SECOND).unwrap();
        harness.sync();
        harness
    }

    /// Cuts the power, lets `change_disk` alter the disk, and opens it again.
    pub fn restart(self, change_disk: impl FnOnce(&mut SimulatedDisk)) -> Self {
        let mut disk = self.engine.into_disk();
        disk.lose_power();
        change_disk(&mut disk);
        let mut harness = Self::open(disk, self.options);
        let report = harness.check_space();
        assert!(report.is_safe(), "{report:?}");
        harness
    }
}

impl<D: TestDisk> Harness<D> {
    pub fn open(disk: D, options: EngineOptions) -> Self {
        let engine = MappedEngine::open(disk, options).unwrap();
        let mut harness =
            Self { engine, options, now: Duration::ZERO, damaged: Vec::new(), results: Vec::new() };
        harness.collect_events();
        harness.engine.complete(Duration::ZERO);
        harness
    }

    /// Compares the free space with the maps.
    pub fn check_space(&mut self) -> SpaceReport {
        self.engine.check_space().unwrap()
    }

    /// Returns the file and the offset of the newest data of `block`.
    pub fn locate_data(&mut self, replica: ReplicaId, block: u64) -> (FileId, u64) {
        self.locate_block(replica, block).data.pop().unwrap()
    }

    /// Returns the file and the offset of the page that holds the version of `block`.
    pub fn locate_page(&mut self, replica: ReplicaId, block: u64) -> (FileId, u64) {
        self.locate_block(replica, block).pages.pop().unwrap()
    }

    pub fn collect_events(&mut self) {
        while let Some(event) = self.engine.pop_event() {
            match event {
                StorageEvent::QueryCompleted { token, result } => {
                    self.results.push((token, result))
                }
                StorageEvent::ReplicaDamaged { replica, .. } => self.damaged.push(replica),
            }
        }
    }

    pub fn run_step(&mut self) {
        self.engine.submit();
        self.now = self.engine.get_disk().wait(self.now);
        self.engine.complete(self.now);
        self.collect_events();
    }

    pub fn run_until(&mut self, condition: impl Fn(&Self) -> bool) {
        self.collect_events();
        for _ in 0..MAX_STEP_COUNT {
            if condition(self) {
                return;
            }
            self.run_step();
        }
        panic!("the condition is still false after {MAX_STEP_COUNT} steps");
    }

    pub fn run_for(&mut self, duration: Duration) {
        let deadline = self.now + duration;
        self.run_until(|harness| harness.now >= deadline);
    }

    pub fn has_credit(&self) -> bool {
        self.get_capacity(Priority::Bulk) > 0
    }

    pub fn sync(&mut self) {
        let position = self.request_sync();
        self.run_until(|harness| harness.get_durable_position() >= position);
    }

    /// Waits until a checkpoint covers all mutations, one of which must have changed blocks, and
    /// until unused space is freed.
    pub fn checkpoint(&mut self) {
        self.run_until(|harness| harness.get_backlog_bytes() == 0 && !harness.is_reclaiming());
    }

    /// Appends `operation` at the next index, commits it and waits until it is durable.
    pub fn apply(&mut self, replica: ReplicaId, operation: Operation) -> Result<(), StorageError> {
        let index = self.get_progress(replica).unwrap().commit_index + 1;
        self.append_entry(replica, Entry { epoch: Epoch::default(), index, operation })?;
        self.commit_entries(replica, index);
        self.sync();
        Ok(())
    }

    /// Writes [`build_data`] of `seed` to `blocks`.
    pub fn write(&mut self, replica: ReplicaId, blocks: Range<u64>, seed: u64) {
        self.apply(replica, build_write(blocks, seed)).unwrap();
    }

    pub fn run_query(
        &mut self,
        replica: ReplicaId,
        query: Query,
    ) -> Result<QueryResult, StorageError> {
        let is_mine = |(token, _): &mut (u64, _)| *token == u64::MAX;
        self.start_query(u64::MAX, replica, query);
        self.run_until(|harness| harness.results.iter().any(|(token, _)| *token == u64::MAX));
        self.results.extract_if(.., is_mine).next().unwrap().1
    }

    pub fn read(&mut self, replica: ReplicaId, blocks: Range<u64>) -> Vec<BlockRun> {
        match self.run_query(replica, Query::Blocks(blocks)) {
            Ok(QueryResult::Blocks(runs)) => runs,
            other => panic!("unexpected result {other:?}"),
        }
    }

    /// Asserts that `blocks` hold what [`Self::write`] wrote with `seed`.
    pub fn assert_data(&mut self, replica: ReplicaId, blocks: Range<u64>, seed: u64) {
        let expected = build_data(blocks.clone(), seed);
        let runs = self.read(replica, blocks);
        let parts = runs.iter().map(|run| match &run.content {
            BlockContent::Data(data) => &data.bytes[..],
            other => panic!("block {} is {other:?}", run.first_block),
        });
        assert!(parts.collect::<Vec<_>>().concat() == expected.bytes, "wrong data: {runs:?}");
    }
}

/// Returns data that differs in each sector, for each block and each `seed`.
pub fn build_data(blocks: Range<u64>, seed: u64) -> BlockData {
    let mut bytes = vec![0; (blocks.end - blocks.start) as usize * BLOCK_SIZE];
    for (sector, sector_index) in bytes.chunks_mut(512).zip(blocks.start * 8 + 1..) {
        sector[..8].copy_from_slice(&seed.to_le_bytes());
        sector[8..16].copy_from_slice(&sector_index.to_le_bytes());
        if seed >= COLLIDING_SEED
            && let residue @ (0 | 1) = (seed % 3) as u32
        {
            let trailer = compute_checksum(&sector[..16]) ^ compute_checksum(&[0; 16]) ^ residue;
            sector[16..20].copy_from_slice(&trailer.to_le_bytes());
        }
    }
    BlockData::new(bytes.into())
}

/// Returns `data` with the CRC32Cs that data directory versions 1 to 3 store.
pub fn convert_to_legacy(BlockData { bytes, .. }: BlockData) -> BlockData {
    let checksums = bytes.chunks(BLOCK_SIZE).map(BlockChecksum::compute_legacy).collect();
    BlockData { bytes, checksums }
}

pub fn build_write(blocks: Range<u64>, seed: u64) -> Operation {
    Operation::Write { first_block: blocks.start, data: build_data(blocks, seed) }
}

pub fn build_zero(blocks: Range<u64>) -> Operation {
    Operation::Zero { first_block: blocks.start, block_count: blocks.end - blocks.start }
}

pub fn build_entry(index: LogIndex, operation: Operation) -> Entry {
    Entry { epoch: Epoch::default(), index, operation }
}
