//! Random crashes with several batches in flight, with and without a damaged sector.

use std::{collections::BTreeMap, time::Duration};

use fastrand::Rng;
use qvol_core::{BlockContent, LogIndex, RecordKey, ReplicaId, Storage, WalPosition};
use qvol_storage::{
    Disk, DiskError, EngineOptions, FileId, MIN_WAL_BYTES, MappedEngine, Request, SECTOR_SIZE,
    SectorDefect, SimulatedDisk, SimulatedDiskOptions,
};

use crate::{
    crash::run_seeds,
    filtered_disk::FilteredDisk,
    harness::{Harness, build_entry, build_write},
};

const REPLICA_COUNT: usize = 3;
const CRASH_COUNT: u32 = 40;
const MAX_WRITE_BLOCKS: u64 = 64;

/// A committed entry, with blocks of its own, and a record that was put before it.
struct Write {
    position: WalPosition,
    block_count: u64,
    seed: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    None,
    /// It hit one copy of the checkpoint, or the WAL outside all metadata.
    SparesMetadata,
    Any,
    /// It hit a copy of the checkpoint while the other was being written, and so may be torn.
    LastCheckpoint,
}

struct Scenario {
    rng: Rng,
    harness: Harness,
    /// Each replica's writes, from index 1 on.
    replicas: BTreeMap<ReplicaId, Vec<Write>>,
    next_id: u64,
    has_had_fault: bool,
    interrupts_starts: bool,
    /// Few steps and small writes make consecutive starts write over each other's batches.
    max_step_count: u32,
    max_block_count: u64,
}

impl Scenario {
    fn new(seed: u64, wal_bytes: u64, interrupts_starts: bool) -> Self {
        let mut rng = Rng::with_seed(seed);
        let disk_options =
            SimulatedDiskOptions { max_latency: Duration::from_millis(5), ..<_>::default() };
        let min_extent_blocks = [16, u64::MAX][rng.usize(..2)];
        let options =
            EngineOptions { wal_bytes, min_extent_blocks, ..EngineOptions::for_simulation() };
        Self {
            max_step_count: [4, 30][rng.usize(..2)],
            max_block_count: [2, 12, MAX_WRITE_BLOCKS][rng.usize(..3)],
            rng,
            harness: Harness::open(SimulatedDisk::new(seed, disk_options), options),
            replicas: BTreeMap::new(),
            next_id: 0,
            has_had_fault: false,
            interrupts_starts,
        }
    }

    fn create_replicas(&mut self) {
        while self.replicas.len() < REPLICA_COUNT {
            self.next_id += 1;
            self.harness.create_replica(ReplicaId(self.next_id)).unwrap();
            self.replicas.insert(ReplicaId(self.next_id), Vec::new());
            self.harness.sync();
        }
    }

    fn write(&mut self) {
        let (&id, writes) = self.replicas.iter_mut().nth(self.rng.usize(..REPLICA_COUNT)).unwrap();
        let index = writes.len() as LogIndex + 1;
        let block_count =
            [self.max_block_count, self.rng.u64(1..=self.max_block_count)][self.rng.usize(..2)];
        let (first_block, seed) = (index * MAX_WRITE_BLOCKS, self.rng.u64(..));
        let operation = build_write(first_block..first_block + block_count, seed);
        self.harness.put_record(RecordKey::Replica(id), index.to_le_bytes().to_vec().into());
        self.harness.append_entry(id, build_entry(index, operation)).unwrap();
        self.harness.commit_entries(id, index);
        writes.push(Write { position: self.harness.request_sync(), block_count, seed });
    }

    fn run_load(&mut self) {
        for _ in 0..self.rng.u32(..self.max_step_count) {
            (0..self.rng.u8(..4)).for_each(|_| self.write());
            self.harness.run_step();
        }
        // These are in flight at the crash.
        for _ in 0..self.rng.u8(..6) {
            self.write();
            self.harness.submit();
        }
    }

    /// Checks that the replica has exactly its writes through the recovered `position`, and forgets
    /// the others, so that a later start must not find them either.
    fn check_replica(&mut self, id: ReplicaId, position: WalPosition) {
        let writes = self.replicas.get_mut(&id).unwrap();
        writes.retain(|write| write.position <= position);
        let last_index = writes.len() as LogIndex;
        assert_eq!(self.harness.get_progress(id).unwrap().commit_index, last_index);
        let record =
            self.harness.list_records().into_iter().find(|(key, _)| *key == RecordKey::Replica(id));
        let recorded_index =
            record.map_or(0, |(_, bytes)| u64::from_le_bytes(bytes[..].try_into().unwrap()));
        assert!((last_index..=last_index + 1).contains(&recorded_index));
        for (index, write) in (1..=last_index).rev().zip(writes.iter().rev()).take(8) {
            let first_block = index * MAX_WRITE_BLOCKS;
            for run in self.harness.read(id, first_block..first_block + write.block_count) {
                assert_eq!(run.version, index);
                if !self.has_had_fault || run.content != BlockContent::Corrupt {
                    self.harness.assert_data(id, run.get_blocks(), write.seed);
                }
            }
        }
    }

    /// Returns the number of replicas that the restart put in doubt.
    fn crash(mut self, injects_faults: bool) -> (Self, usize) {
        let (position, options) = (self.harness.get_durable_position(), self.harness.options);
        let mut disk = self.harness.engine.into_disk();
        if self.rng.u8(..4) == 0 {
            disk.kill_process()
        } else {
            disk.lose_power()
        }
        let is_faulty = injects_faults && self.rng.bool();
        let fault = if is_faulty { damage_sector(&mut disk, &mut self.rng) } else { Fault::None };
        self.has_had_fault |= is_faulty;
        while self.interrupts_starts && self.rng.u8(..3) > 0 {
            interrupt_start(&mut disk, options, self.rng.u32(20..80));
        }
        self.harness = Harness::open(disk, options);
        let report = self.harness.check_space();
        assert!(report.is_clean(), "{report:?}");
        let recovered_position = self.harness.get_durable_position();
        let has_lost_all = fault == Fault::LastCheckpoint && recovered_position == 0;
        assert!(recovered_position >= position || has_lost_all);
        let mut damaged = std::mem::take(&mut self.harness.damaged);
        // A replica whose only batch is lost is unknown, and so cannot vote either.
        let is_unknown = |id: &&ReplicaId| self.harness.get_progress(**id).is_none();
        damaged.extend(self.replicas.keys().filter(is_unknown));
        // A deletion that was not durable brings a damaged replica back.
        let doubt_count = damaged.iter().filter_map(|id| self.replicas.remove(id)).count();
        assert!(doubt_count == 0 || fault == Fault::Any || has_lost_all, "needless doubt");
        damaged.into_iter().for_each(|id| self.harness.delete_replica(id));
        Vec::from_iter(self.replicas.keys().copied())
            .into_iter()
            .for_each(|id| self.check_replica(id, recovered_position));
        (self, doubt_count)
    }
}

/// Cuts the power during the start's request at `crash_index`, and so may tear a durable write.
fn interrupt_start(disk: &mut SimulatedDisk, options: EngineOptions, crash_index: u32) {
    let (mut request_count, mut last_write) = (0, None);
    let crash = |request: &Request| {
        if let Request::Write { file, offset, buffers, .. } = request
            && request_count == crash_index
        {
            let (file, offset, buffers) = (*file, *offset, buffers.clone());
            last_write = Some(Request::Write { file, offset, buffers, is_durable: false });
        }
        request_count += 1;
        if request_count > crash_index {
            Err(DiskError::Exhausted("crashed".into()))
        } else {
            Ok(())
        }
    };
    _ = MappedEngine::open(FilteredDisk::new(disk, crash), options);
    last_write.into_iter().for_each(|request| disk.start(0, request));
    disk.lose_power();
}

fn damage_sector(disk: &mut SimulatedDisk, rng: &mut Rng) -> Fault {
    let defect = rng.choice(SectorDefect::ALL).unwrap();
    let batch = disk.list_wal_writes().into_iter().nth_back(rng.usize(..6)).unwrap_or(0..4096);
    let (file, offset, fault) = match rng.u8(..8) {
        0 => {
            let [first, second] = [0, 1].map(|copy| disk.read_file(FileId::Checkpoint(copy)));
            let length = first.len().min(second.len());
            let fault = if first[..length] == second[..length] {
                Fault::SparesMetadata
            } else {
                Fault::LastCheckpoint
            };
            (FileId::Checkpoint(rng.u8(..2)), rng.u64(..8192), fault)
        }
        1 => (FileId::Wal, rng.u64(..1 << 20), Fault::Any),
        2..5 => (FileId::Wal, batch.start, Fault::Any),
        // No batch of this test has 3,584 bytes of metadata, and each starts a page.
        _ => (FileId::Wal, rng.u64(batch) | (4096 - SECTOR_SIZE as u64), Fault::SparesMetadata),
    };
    disk.damage_sector(file, offset, defect);
    fault
}

fn run_scenario(seed: u64, injects_faults: bool, interrupts_starts: bool) -> usize {
    run_crashes(Scenario::new(seed, MIN_WAL_BYTES, interrupts_starts), injects_faults)
}

fn run_crashes(mut scenario: Scenario, injects_faults: bool) -> usize {
    let mut total_count = 0;
    for _ in 0..CRASH_COUNT {
        scenario.create_replicas();
        scenario.run_load();
        let doubt_count;
        (scenario, doubt_count) = scenario.crash(injects_faults);
        total_count += doubt_count;
    }
    total_count
}

#[test]
fn torn_batches_cause_no_doubt_and_never_return() {
    run_seeds(60, |seed| assert_eq!(run_scenario(seed, false, false), 0));
}

#[test]
fn damaged_sector_loses_no_acknowledged_write_silently() {
    run_seeds(60, |seed| _ = run_scenario(seed, true, false));
}

#[test]
fn power_cut_during_a_start_causes_no_doubt_and_hides_no_damage() {
    run_seeds(30, |seed| {
        assert_eq!(run_scenario(seed, false, true), 0);
        run_scenario(seed, true, true);
    });
}

/// A start reads all of the smallest WAL.
#[test]
fn start_that_reads_part_of_the_wal_tells_torn_batches_from_damaged_ones() {
    run_seeds(20, |seed| {
        let build_scenario = || Scenario::new(seed, 8 * MIN_WAL_BYTES, seed % 4 == 0);
        assert_eq!(run_crashes(build_scenario(), false), 0);
        run_crashes(build_scenario(), true);
    });
}
