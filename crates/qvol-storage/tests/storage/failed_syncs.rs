//! A request that fails may cost every file its unsynced writes, because they share the device's cache.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    time::Duration,
};

use qvol_core::{Priority, Storage};
use qvol_storage::{Disk, DiskError, DiskResult, EngineOptions, FileId, Request, SimulatedDisk};

use crate::{
    damage::create_checkpointed,
    filtered_disk::FilteredDisk,
    harness::{FIRST, Harness, SECOND, TestDisk, build_entry, build_write, build_zero},
    io_errors::fail_if,
};

const DATA: FileId = FileId::Data(0);
const SEED_COUNT: u64 = 8;
/// Longer than the rest of a checkpoint takes.
const REPORT_DELAY: Duration = Duration::from_secs(5);

/// Holds a request that `is_failing` accepts until `synced_file` is synced. That request then fails
/// and drops the file's unsynced writes, and the sync succeeds.
///
/// The engine waits for a request that overlaps any other sync, so such a request runs normally.
struct DroppingDisk {
    disk: SimulatedDisk,
    is_failing: fn(&Request) -> bool,
    synced_file: FileId,
    /// What the failing request returns.
    error: DiskError,
    /// From the drop to the report of the failure, as by a slow worker thread.
    report_delay: Option<Duration>,
    held: Option<(usize, Request)>,
    failing_tag: Option<usize>,
    has_dropped_writes: bool,
    has_unsynced_bitmaps: bool,
    sync_tags: Vec<usize>,
    failures: VecDeque<(usize, DiskResult)>,
    /// The next WAL write succeeds without an effect, and the one after it fails.
    drops_next_frame: bool,
    dropped_frame_tag: Option<usize>,
}

impl DroppingDisk {
    fn new(seed: u64, synced_file: FileId) -> Self {
        Self {
            disk: SimulatedDisk::new(seed, <_>::default()),
            is_failing: |_| false,
            synced_file,
            error: fail_if(true).unwrap_err(),
            report_delay: None,
            held: None,
            failing_tag: None,
            has_dropped_writes: false,
            has_unsynced_bitmaps: false,
            sync_tags: Vec::new(),
            failures: VecDeque::new(),
            drops_next_frame: false,
            dropped_frame_tag: None,
        }
    }

    fn drop_writes(&mut self, tag: usize) {
        self.disk.fail_next_syncs(1);
        self.disk.run_blocking(Request::Sync { file: self.synced_file }).unwrap_err();
        self.has_dropped_writes = true;
        match self.report_delay {
            Some(duration) => {
                self.failing_tag = Some(tag);
                self.disk.start(tag, Request::Sleep { duration });
            }
            None => self.failures.push_back((tag, Err(self.error.clone()))),
        }
    }
}

impl Disk for DroppingDisk {
    fn start(&mut self, tag: usize, request: Request) {
        if is_wal_write(&request) {
            if std::mem::take(&mut self.drops_next_frame) {
                self.dropped_frame_tag = Some(tag);
                return;
            } else if let Some(dropped_tag) = self.dropped_frame_tag.take() {
                self.drop_writes(tag);
                return self.disk.start(dropped_tag, Request::Sync { file: FileId::Wal });
            }
        }
        if self.held.is_none()
            && !self.has_dropped_writes
            && self.sync_tags.is_empty()
            && self.has_unsynced_bitmaps == (self.synced_file == FileId::Space)
            && (self.is_failing)(&request)
        {
            self.held = Some((tag, request));
            return;
        }
        match request {
            Request::Sync { file } => {
                self.sync_tags.push(tag);
                self.has_unsynced_bitmaps &= file != FileId::Space;
                match self.held.take() {
                    Some((held_tag, _)) if file == self.synced_file => self.drop_writes(held_tag),
                    Some((held_tag, held_request)) => self.disk.start(held_tag, held_request),
                    None => {}
                }
            }
            Request::Write { file: FileId::Space, .. } => self.has_unsynced_bitmaps = true,
            _ => {}
        }
        self.disk.start(tag, request);
    }

    fn submit(&mut self) {}

    fn poll(&mut self, now: Duration) {
        self.disk.poll(now);
    }

    fn pop_completion(&mut self) -> Option<(usize, DiskResult)> {
        let (tag, result) = self.failures.pop_front().or_else(|| self.disk.pop_completion())?;
        self.sync_tags.retain(|sync_tag| *sync_tag != tag);
        let is_failing = self.failing_tag.take_if(|failing_tag| *failing_tag == tag).is_some();
        Some((tag, if is_failing { Err(self.error.clone()) } else { result }))
    }

    fn run_blocking(&mut self, request: Request) -> DiskResult {
        self.disk.run_blocking(request)
    }

    fn wait_for_completion(&mut self) {
        self.disk.wait_for_completion();
    }

    fn read_format(&mut self) -> Option<u32> {
        self.disk.read_format()
    }

    fn record_format(&mut self, version: u32) -> Result<(), DiskError> {
        self.disk.record_format(version)
    }

    fn list_files(&mut self) -> Result<Vec<(FileId, u64)>, DiskError> {
        self.disk.list_files()
    }

    fn generate_salt(&mut self) -> Result<u64, DiskError> {
        self.disk.generate_salt()
    }
}

impl TestDisk for DroppingDisk {
    fn wait(&self, now: Duration) -> Duration {
        if self.failures.is_empty() { self.disk.wait(now) } else { now }
    }
}

/// Writes until a request that `is_failing` accepts has started, and lets it fail during the next
/// checkpoint. Nothing may be damaged after a power loss.
fn check_dropped_writes(
    is_failing: fn(&Request) -> bool,
    synced_file: FileId,
    is_reported_late: bool,
) {
    check_dropped_writes_with_error(
        is_failing,
        synced_file,
        is_reported_late,
        &fail_if(true).unwrap_err(),
    );
}

fn check_dropped_writes_with_error(
    is_failing: fn(&Request) -> bool,
    synced_file: FileId,
    is_reported_late: bool,
    error: &DiskError,
) {
    for seed in 0..SEED_COUNT {
        let (report_delay, error) = (is_reported_late.then_some(REPORT_DELAY), error.clone());
        let disk = DroppingDisk { report_delay, error, ..DroppingDisk::new(seed, synced_file) };
        let mut harness = Harness::open(disk, EngineOptions::for_simulation());
        harness.create_replica(FIRST).unwrap();
        harness.create_replica(SECOND).unwrap();
        harness.write(FIRST, 0..4, 1);
        harness.checkpoint();
        // These fill a generation.
        harness.write(SECOND, 0..64, 1);
        harness.append_entry(FIRST, build_entry(2, build_write(0..4, 2))).unwrap();
        harness.commit_entries(FIRST, 2);
        harness.append_entry(SECOND, build_entry(2, build_write(64..128, 1))).unwrap();
        harness.sync();
        harness.get_disk_mut().is_failing = is_failing;
        for index in 3.. {
            // The first write is small, so its frame starts together with the write-back.
            let block_count = if index == 3 { 1 } else { 64 };
            let entry = build_entry(index, build_write(index * 64..index * 64 + block_count, 1));
            harness.append_entry(SECOND, entry).unwrap();
            harness.commit_entries(SECOND, index);
            let position = harness.request_sync();
            harness.run_until(|harness| {
                harness.get_disk().has_dropped_writes
                    || (harness.get_durable_position() >= position
                        && harness.has_credit()
                        && harness.get_disk().held.is_none())
            });
            if harness.get_disk().has_dropped_writes {
                break;
            }
            assert!(index < 1000, "no request is held");
        }
        // A later checkpoint could write the same pages again.
        let backlog_bytes = harness.get_backlog_bytes();
        harness.run_until(|harness| harness.get_backlog_bytes() < backlog_bytes);
        let (options, mut disk) = (harness.options, harness.engine.into_disk().disk);
        disk.lose_power();
        let mut harness = Harness::open(disk, options);
        let report = harness.check_space();
        let is_intact = harness.damaged.is_empty()
            && report.is_clean()
            && !harness.read(FIRST, 0..4).iter().any(|run| run.is_corrupt());
        assert!(is_intact, "a checkpoint has passed dropped writes: seed {seed}, {report:?}");
        harness.assert_data(FIRST, 0..4, 2);
    }
}

fn is_growth(request: &Request) -> bool {
    matches!(request, Request::Preallocate { file: DATA, .. })
}

fn is_wal_write(request: &Request) -> bool {
    matches!(request, Request::Write { file: FileId::Wal, .. })
}

/// The second frame's flush fails and drops the first frame, whose own flush then succeeds.
#[test]
fn wal_frame_that_another_flush_drops_is_not_acknowledged() {
    check_dropped_frame(&fail_if(true).unwrap_err());
}

#[test]
fn wal_frame_that_a_thin_device_drops_with_enospc_is_not_acknowledged() {
    check_dropped_frame(&DiskError::NoSpace);
}

fn check_dropped_frame(error: &DiskError) {
    for report_delay in [None, Some(REPORT_DELAY)] {
        let error = error.clone();
        let disk = DroppingDisk { report_delay, error, ..DroppingDisk::new(0, FileId::Wal) };
        let mut harness = Harness::open(disk, EngineOptions::for_simulation());
        harness.create_replica(FIRST).unwrap();
        harness.create_replica(SECOND).unwrap();
        harness.write(SECOND, 0..4, 1);
        harness.checkpoint();
        harness.get_disk_mut().drops_next_frame = true;
        harness.append_entry(FIRST, build_entry(1, build_write(0..1, 1))).unwrap();
        harness.commit_entries(FIRST, 1);
        let position = harness.request_sync();
        harness.submit();
        // A light guest's frame does not wait for the first one.
        harness.set_priority(Priority::Light);
        harness.append_entry(FIRST, build_entry(2, build_write(1..2, 1))).unwrap();
        harness.request_sync();
        harness.run_until(|harness| harness.get_durable_position() >= position);
        assert!(harness.get_disk().has_dropped_writes);
        let (options, mut disk) = (harness.options, harness.engine.into_disk().disk);
        disk.lose_power();
        Harness::open(disk, options).assert_data(FIRST, 0..1, 1);
    }
}

#[test]
fn failed_growth_during_a_write_back_loses_nothing() {
    check_dropped_writes(is_growth, DATA, false);
}

#[test]
fn failed_wal_write_during_a_write_back_loses_nothing() {
    check_dropped_writes(is_wal_write, DATA, false);
}

#[test]
fn wal_write_that_a_thin_device_fails_with_enospc_during_a_write_back_loses_nothing() {
    for is_reported_late in [false, true] {
        check_dropped_writes_with_error(is_wal_write, DATA, is_reported_late, &DiskError::NoSpace);
    }
}

#[test]
fn failed_wal_write_during_the_write_of_the_bitmaps_leaks_nothing() {
    check_dropped_writes(is_wal_write, FileId::Space, false);
    check_dropped_writes(is_wal_write, FileId::Space, true);
}

#[test]
fn failed_growth_that_is_reported_after_the_write_backs_sync_loses_nothing() {
    check_dropped_writes(is_growth, DATA, true);
}

#[test]
fn failed_wal_write_that_is_reported_after_the_write_backs_sync_loses_nothing() {
    check_dropped_writes(is_wal_write, DATA, true);
}

#[test]
fn write_back_that_failed_growths_keep_repeating_is_reported() {
    let mut disk = create_checkpointed().engine.into_disk();
    let filter = |request: &Request| fail_if(is_growth(request));
    let mut harness =
        Harness::open(FilteredDisk::new(&mut disk, filter), EngineOptions::for_simulation());
    for index in 1..=8 {
        harness.write(SECOND, index * 64..(index + 1) * 64, 1);
    }
    harness.checkpoint();
    drop(harness);
    // A write-back now takes longer than the delay between two growths.
    disk.set_sync_delay(Duration::from_secs(3));
    let filter = |request: &Request| match request {
        Request::Punch { .. } => Err(DiskError::NoSpace),
        _ => fail_if(is_growth(request)),
    };
    let mut harness =
        Harness::open(FilteredDisk::new(&mut disk, filter), EngineOptions::for_simulation());
    harness.write(FIRST, 0..4, 2);
    harness.run_for(Duration::from_secs(120));
    assert!(harness.get_backlog_bytes() > 0, "no growth has failed");
    assert!(harness.is_write_back_failing() && harness.is_unwritable(FIRST));
}

#[test]
fn failed_write_to_an_address_that_an_unfinished_checkpoint_has_released_loses_nothing() {
    let mut disk = create_checkpointed().engine.into_disk();
    // The next checkpoint truncates this file, and releases its addresses meanwhile.
    let (file, bytes) = (FileId::Checkpoint(0), 0..8 << 20);
    disk.run_blocking(Request::Preallocate { file, bytes, keeps_length: false }).unwrap();
    let (is_truncating, offsets) = (Cell::new(false), RefCell::new(vec![]));
    let filter = |request: &Request| match request {
        Request::Truncate { .. } => {
            is_truncating.set(true);
            Ok(())
        }
        Request::Write { file: DATA, offset, is_durable: true, .. } => {
            offsets.borrow_mut().push(*offset);
            fail_if(is_truncating.get())
        }
        _ => Ok(()),
    };
    let options = EngineOptions::for_simulation();
    let mut harness = Harness::open(FilteredDisk::new(&mut disk, filter), options);
    harness.write(FIRST, 64..96, 2);
    harness.apply(FIRST, build_zero(64..96)).unwrap();
    assert!(!is_truncating.get());
    while !is_truncating.get() {
        harness.submit();
        if !is_truncating.get() {
            harness.now = harness.get_disk().wait(harness.now);
            harness.engine.complete(harness.now);
        }
    }
    harness.write(SECOND, 64..96, 3);
    assert!(matches!(offsets.borrow()[..], [first, second] if first == second), "{offsets:?}");
    harness.assert_data(SECOND, 64..96, 3);
    harness.checkpoint();
    harness.assert_data(SECOND, 64..96, 3);
}
