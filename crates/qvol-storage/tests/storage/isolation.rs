//! What one replica does must not stall another. All times are simulated.

use std::{cell::Cell, collections::VecDeque, time::Duration};

use qvol_core::{Entry, Operation, Priority, Query, RecordKey, ReplicaId, Storage, WalPosition};
use qvol_storage::{DeviceCosts, EngineOptions, FileId, Request};

use crate::{
    damage::create_checkpointed,
    filtered_disk::FilteredDisk,
    harness::{FIRST, Harness, SECOND, TestDisk, build_data, build_entry, build_write, build_zero},
    io_errors::fail_if,
};

const MIB: u64 = 1 << 20;
const LIGHT_INTERVAL: Duration = Duration::from_millis(10);
const MAX_LIGHT_LATENCY: Duration = Duration::from_millis(4);
/// 1,000 MiB or 50,000 requests a second.
const COSTS: DeviceCosts = DeviceCosts {
    request_time: Duration::from_micros(20),
    mebibyte_time: Duration::from_millis(1),
    punch_time: Duration::from_micros(500),
};

fn create_harness(wal_bytes: u64) -> Harness {
    let mut harness = Harness::create(EngineOptions { wal_bytes, ..<_>::default() });
    harness.get_disk_mut().set_costs(COSTS);
    harness
}

/// Keeps `depth` entries of [`FIRST`] outstanding, and admits them as a shard does.
struct HeavyWriter<F> {
    depth: usize,
    build_operation: F,
    staged_entries: VecDeque<Entry>,
    unsynced_positions: VecDeque<WalPosition>,
    last_index: u64,
}

impl<F: FnMut(u64) -> Option<Operation>> HeavyWriter<F> {
    /// `build_operation` gets the number of each entry, from 0.
    fn new(depth: usize, build_operation: F) -> Self {
        let (staged_entries, unsynced_positions) = <_>::default();
        Self { depth, build_operation, staged_entries, unsynced_positions, last_index: 0 }
    }

    fn advance<D: TestDisk>(&mut self, harness: &mut Harness<D>) {
        let stage_entry = |harness: &mut Harness<D>, entry: &Entry| match &entry.operation {
            Operation::Write { first_block, data } => harness.stage_data(FIRST, *first_block, data),
            Operation::Zero { .. } => true,
        };
        self.unsynced_positions.retain(|position| *position > harness.get_durable_position());
        loop {
            while let Some(mut entry) =
                self.staged_entries.pop_front_if(|entry| stage_entry(harness, entry))
            {
                let index = harness.get_progress(FIRST).unwrap().commit_index + 1;
                entry.index = index;
                harness.append_entry(FIRST, entry).unwrap();
                harness.commit_entries(FIRST, index);
                self.unsynced_positions.push_back(harness.request_sync());
            }
            if self.staged_entries.len() + self.unsynced_positions.len() >= self.depth
                || harness.get_capacity(Priority::Bulk) == 0
            {
                return;
            }
            let Some(operation) = (self.build_operation)(self.last_index) else { return };
            self.last_index += 1;
            let entry = build_entry(0, operation);
            stage_entry(harness, &entry);
            self.staged_entries.push_back(entry);
        }
    }
}

/// Writes one block of [`SECOND`] at a time for `duration`, and calls `advance_load` after each poll.
/// Returns the sorted latencies.
fn run_light_writer<D: TestDisk>(
    harness: &mut Harness<D>,
    duration: Duration,
    mut advance_load: impl FnMut(&mut Harness<D>),
) -> Vec<Duration> {
    let (end_time, mut latencies) = (harness.now + duration, Vec::new());
    let mut run_until = |harness: &mut Harness<D>, condition: &dyn Fn(&Harness<D>) -> bool| {
        while !condition(harness) {
            advance_load(harness);
            harness.run_step();
        }
    };
    while harness.now < end_time {
        let start_time = harness.now;
        run_until(harness, &|harness| harness.get_capacity(Priority::Light) > 0);
        let index = harness.get_progress(SECOND).unwrap().commit_index + 1;
        harness.set_priority(Priority::Light);
        harness.append_entry(SECOND, build_entry(index, build_write(0..1, index))).unwrap();
        harness.set_priority(Priority::Bulk);
        let position = harness.request_sync();
        run_until(harness, &|harness| harness.get_durable_position() >= position);
        harness.commit_entries(SECOND, index);
        latencies.push(harness.now - start_time);
        run_until(harness, &|harness| harness.now >= start_time + LIGHT_INTERVAL);
    }
    latencies.sort_unstable();
    latencies
}

fn assert_isolated(latencies: &[Duration]) {
    let (p99, max) = (latencies[latencies.len() * 99 / 100], latencies[latencies.len() - 1]);
    assert!(p99 < MAX_LIGHT_LATENCY && max < 10 * MAX_LIGHT_LATENCY, "p99 {p99:?}, max {max:?}");
}

#[test]
fn light_commits_pass_large_writes_which_keep_most_of_the_device() {
    let (mut harness, data) = (create_harness(64 * MIB), build_data(0..64, 1));
    let mut writer = HeavyWriter::new(64, |number| {
        Some(Operation::Write { first_block: number % 1024 * 64, data: data.clone() })
    });
    let duration = Duration::from_secs(1);
    assert_isolated(&run_light_writer(&mut harness, duration, |harness| writer.advance(harness)));
    assert!(writer.last_index / 4 > 800, "{} MiB were written", writer.last_index / 4);
}

#[test]
fn light_commits_pass_large_reads_which_keep_most_of_the_device() {
    let mut harness = create_harness(4 * MIB);
    harness.write(FIRST, 0..64, 1);
    harness.checkpoint();
    let (mut started_count, mut finished_count) = (0, 0);
    assert_isolated(&run_light_writer(&mut harness, Duration::from_secs(2), |harness| {
        finished_count += harness.results.drain(..).filter(|(_, result)| result.is_ok()).count();
        while started_count < finished_count + 64 {
            harness.start_query(0, FIRST, Query::Blocks(0..64));
            started_count += 1;
        }
    }));
    assert!(finished_count / 4 > 1600, "{} MiB were read", finished_count / 4);
}

#[test]
fn large_reads_and_large_writes_share_the_device() {
    let (mut harness, data) = (create_harness(64 * MIB), build_data(0..64, 1));
    harness.write(SECOND, 64..128, 1);
    harness.checkpoint();
    let mut writer = HeavyWriter::new(64, |number| {
        Some(Operation::Write { first_block: number * 64, data: data.clone() })
    });
    (0..64).for_each(|_| harness.start_query(0, SECOND, Query::Blocks(64..128)));
    let mut read_count = 0;
    run_light_writer(&mut harness, Duration::from_millis(500), |harness| {
        for _ in std::mem::take(&mut harness.results) {
            harness.start_query(0, SECOND, Query::Blocks(64..128));
            read_count += 1;
        }
        writer.advance(harness);
    });
    let share = writer.last_index as f64 / f64::from(read_count);
    assert!((0.8..1.25).contains(&share), "{} writes, {read_count} reads", writer.last_index);
}

#[test]
fn light_commits_pass_small_writes_that_outrun_the_write_back() {
    let (mut harness, mut rng) = (create_harness(32 * MIB), fastrand::Rng::with_seed(1));
    let mut writer = HeavyWriter::new(128, |_| {
        let block = rng.u64(..1 << 18);
        Some(build_write(block..block + 1, 1))
    });
    let duration = Duration::from_secs(2);
    assert_isolated(&run_light_writer(&mut harness, duration, |harness| writer.advance(harness)));
    assert!(writer.last_index > 50_000, "{} blocks were written", writer.last_index);
}

#[test]
fn light_commits_pass_a_checkpoint_that_holds_a_long_tail() {
    let options = EngineOptions { min_extent_blocks: u64::MAX, ..<_>::default() };
    let mut harness = Harness::create(options);
    let tail = Vec::from_iter((1..=200).map(|index| build_entry(index, build_write(0..64, index))));
    tail.iter().for_each(|entry| harness.append_entry(FIRST, entry.clone()).unwrap());
    harness.sync();
    let mut harness = harness.restart(|_| {});
    // The start's own requests are timed by the previous harness's clock.
    harness.get_disk_mut().set_costs(COSTS);
    let latencies = run_light_writer(&mut harness, Duration::from_millis(500), |_| {});
    assert!(latencies.iter().all(|latency| *latency < MAX_LIGHT_LATENCY), "{latencies:?}");
    assert!(harness.get_backlog_bytes() < MIB);
    assert!(harness.restart(|_| {}).get_tail(FIRST) == tail);
}

#[test]
fn overlapping_light_reads_do_not_starve_the_write_back() {
    let mut harness =
        Harness::create(EngineOptions { block_cache_bytes: 0, ..EngineOptions::for_simulation() });
    harness.write(SECOND, 0..1, 1);
    harness.checkpoint();
    (0..40).for_each(|index| harness.write(FIRST, 2 * index..2 * index + 1, 1));
    harness.set_priority(Priority::Light);
    (0..4).for_each(|_| harness.start_query(0, SECOND, Query::Blocks(0..9)));
    let deadline = harness.now + Duration::from_secs(4);
    while harness.get_backlog_bytes() > 0 {
        for _ in std::mem::take(&mut harness.results) {
            harness.start_query(0, SECOND, Query::Blocks(0..9));
        }
        harness.run_step();
        assert!(harness.now < deadline, "the write-back does not end");
    }
}

#[test]
fn zeroing_and_deleting_a_whole_volume_leave_the_device_to_a_light_writer() {
    let removals: [fn(&mut Harness); 2] = [
        |harness| harness.apply(FIRST, build_zero(0..1 << 20)).unwrap(),
        |harness| harness.delete_replica(FIRST),
    ];
    for remove_data in removals {
        let mut harness = create_harness(16 * MIB);
        let empty_bytes = harness.get_disk().get_used_bytes();
        (0..512).for_each(|index| harness.write(FIRST, index * 64..(index + 1) * 64, 1));
        harness.checkpoint();
        remove_data(&mut harness);
        let used_bytes = Cell::new(harness.get_disk().get_used_bytes());
        // Space returns to the file system once it has been spare for one to two minutes.
        assert_isolated(&run_light_writer(&mut harness, Duration::from_secs(130), |harness| {
            let old_bytes = used_bytes.replace(harness.get_disk().get_used_bytes());
            assert!(old_bytes <= used_bytes.get() + MIB, "one step freed over 1 MiB");
        }));
        // The files keep two spare growth steps of 4 MiB, and are sized in regions of 1 MiB.
        assert!(used_bytes.get() < empty_bytes + 11 * MIB, "{used_bytes:?} after {empty_bytes}");
    }
}

#[test]
fn discard_storm_leaves_the_device_to_a_light_writer_and_is_freed_in_full_across_a_restart() {
    const RANGE_COUNT: u64 = 32_768;
    let mut harness = create_harness(16 * MIB);
    (0..RANGE_COUNT / 32).for_each(|index| harness.write(FIRST, index * 64..(index + 1) * 64, 1));
    harness.checkpoint();
    let mut writer = HeavyWriter::new(16, |number| {
        (number < RANGE_COUNT).then(|| build_zero(2 * number..2 * number + 1))
    });
    let free_bytes = harness.get_space().free_bytes;
    let duration = Duration::from_millis(1500);
    assert_isolated(&run_light_writer(&mut harness, duration, |harness| writer.advance(harness)));
    assert_eq!(writer.last_index, RANGE_COUNT, "the discards waited for their space to be freed");

    let mut harness = harness.restart(|_| {});
    harness.run_for(Duration::from_secs(3));
    harness.checkpoint();
    let freed_bytes = harness.get_space().free_bytes - free_bytes;
    assert!(freed_bytes >= 127 * MIB, "{freed_bytes} bytes of 128 MiB were freed");
    (0..RANGE_COUNT).for_each(|index| harness.assert_data(FIRST, 2 * index + 1..2 * index + 2, 1));
}

/// Returns an engine with 64 MiB in [`FIRST`], `free_bytes` of free space, and slow punches.
fn create_filled_harness(free_bytes: u64, punch_time: Duration) -> Harness {
    let mut harness = create_harness(4 * MIB);
    (0..256).for_each(|index| harness.write(FIRST, index * 64..(index + 1) * 64, 1));
    harness.checkpoint();
    let capacity_bytes = harness.get_disk().get_used_bytes() + free_bytes;
    harness.get_disk_mut().set_capacity(capacity_bytes);
    harness.get_disk_mut().set_costs(DeviceCosts { punch_time, ..COSTS });
    harness.run_for(Duration::from_secs(3));
    harness
}

#[test]
fn overwrites_that_outrun_the_punches_do_not_fill_the_disk() {
    let mut harness = create_filled_harness(48 * MIB, Duration::from_millis(200));
    let data = build_data(0..64, 2);
    let mut writer = HeavyWriter::new(32, |number| {
        (number < 512)
            .then(|| Operation::Write { first_block: number % 256 * 64, data: data.clone() })
    });
    run_light_writer(&mut harness, Duration::from_secs(10), |harness| {
        writer.advance(harness);
        assert!(!harness.get_space().is_full, "full after {} writes", writer.last_index);
    });
    assert_eq!(writer.last_index, 512);
}

#[test]
fn light_writer_does_not_slow_the_freeing_of_a_nearly_full_disk() {
    let mut harness = create_filled_harness(8 * MIB, Duration::from_millis(20));
    run_light_writer(&mut harness, LIGHT_INTERVAL, |_| {});
    let free_bytes = harness.get_space().free_bytes;
    harness.delete_replica(FIRST);
    // The checkpoint that frees all of it is due after 500 ms.
    run_light_writer(&mut harness, Duration::from_millis(600), |_| {});
    assert!(harness.get_space().free_bytes >= free_bytes + 64 * MIB, "{:?}", harness.get_space());
}

#[test]
fn records_and_light_writes_find_room_while_the_write_back_is_stuck() {
    let mut disk = create_harness(32 * MIB).engine.into_disk();
    let filter = |request: &Request| match request {
        Request::Write { file: FileId::Blocks(..) | FileId::Data(_), .. } => {
            Err(qvol_storage::DiskError::Exhausted("injected error".into()))
        }
        _ => Ok(()),
    };
    let options = EngineOptions { wal_bytes: 32 * MIB, ..<_>::default() };
    let mut harness = Harness::open(FilteredDisk::new(&mut disk, filter), options);
    let mut writer =
        HeavyWriter::new(16, |number| Some(build_write(number * 4..number * 4 + 4, 1)));
    while harness.now < Duration::from_secs(10) {
        writer.advance(&mut harness);
        harness.run_step();
    }
    assert!(harness.get_backlog_bytes() > 29 * MIB);
    let duration = Duration::from_secs(1);
    assert_isolated(&run_light_writer(&mut harness, duration, |harness| writer.advance(harness)));
    while harness.get_capacity(Priority::Light) > 0 {
        harness.write(SECOND, 0..1, 1);
    }
    for byte in 0..100 {
        let start_time = harness.now;
        harness.put_record(RecordKey::Replica(ReplicaId(3)), vec![byte; 1000].into());
        harness.sync();
        assert!(harness.now - start_time < MAX_LIGHT_LATENCY);
    }
}

#[test]
fn disk_of_100_operations_a_second_admits_a_steady_rate_for_90_s() {
    let (mut harness, mut rng) = (create_harness(256 * MIB), fastrand::Rng::with_seed(1));
    harness.get_disk_mut().set_operation_time(Duration::from_millis(10));
    let mut writer = HeavyWriter::new(5760, |_| {
        let block = rng.u64(..45 << 14);
        Some(build_write(block..block + 1, 1))
    });
    for period in 1..=9 {
        let old_index = writer.last_index;
        while harness.now < Duration::from_secs(10) * period {
            writer.advance(&mut harness);
            harness.run_step();
        }
        // 45 volumes at depth 128 then wait under 30 s.
        let write_count = writer.last_index - old_index;
        assert!(write_count > 2000, "period {period} of 10 s had {write_count} writes");
    }
}

#[test]
fn staged_payload_is_written_once_and_an_abandoned_one_is_freed() {
    let mut harness = create_harness(4 * MIB);
    let (old_written_bytes, old_used_bytes) =
        (harness.get_disk().get_written_bytes(), harness.get_disk().get_used_bytes());
    let payloads = [0, 1024].map(|start| (start, build_data(start..start + 64, 1)));
    for (first_block, data) in &payloads {
        assert!(!harness.stage_data(FIRST, *first_block, data));
        while !harness.stage_data(FIRST, *first_block, data) {
            harness.run_step();
        }
    }
    let data = payloads[0].1.clone();
    harness.apply(FIRST, Operation::Write { first_block: 0, data }).unwrap();
    assert_eq!(harness.get_disk().get_written_bytes() - old_written_bytes, (2 * 64 + 1) * 4096);
    harness.run_for(Duration::from_secs(10));
    assert!(harness.get_disk().get_used_bytes() - old_used_bytes < 80 * 4096);
    harness.restart(|_| {}).assert_data(FIRST, 0..64, 1);
}

#[test]
fn outage_of_the_device_damages_nothing_although_writes_wait() {
    let (mut disk, is_failing) = (create_checkpointed().engine.into_disk(), Cell::new(false));
    let filter =
        |request: &Request| fail_if(is_failing.get() && !matches!(request, Request::Sleep { .. }));
    let options = EngineOptions::for_simulation();
    let mut harness = Harness::open(FilteredDisk::new(&mut disk, filter), options);
    while harness.get_backlog_bytes() < 3 * MIB / 8 {
        harness.write(FIRST, 0..1, 2);
    }
    is_failing.set(true);
    let mut writer = HeavyWriter::new(1000, |_| Some(build_write(0..1, 3)));
    while harness.now < Duration::from_secs(8) {
        harness.run_step();
        writer.advance(&mut harness);
    }
    assert_eq!(harness.get_capacity(Priority::Bulk), 0);
    is_failing.set(false);
    harness.checkpoint();
    assert_eq!(harness.damaged, []);
}
