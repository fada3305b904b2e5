//! A write-back that retries a read of one replica's map delays the checkpoint of all replicas.

use std::{cell::Cell, time::Duration};

use qvol_core::Storage;
use qvol_storage::{DiskError, EngineOptions, FileId, Request};

use crate::{
    damage::create_checkpointed,
    filtered_disk::FilteredDisk,
    harness::{FIRST, Harness, SECOND, build_entry, build_write},
};

/// This many writes of one block exceed the capacity of the WAL.
const WAL_FILLING_WRITE_COUNT: u64 = 300;

/// An idle engine drops its cached pages after this time.
const IDLE_TIME: Duration = Duration::from_secs(11);

/// The only page of the first replica's map is unreadable, and is not cached.
pub fn create_with_unreadable_page() -> Harness {
    let mut harness = create_checkpointed();
    harness.run_for(IDLE_TIME);
    let (file, offset) = harness.locate_page(FIRST, 0);
    harness.get_disk_mut().make_unreadable(file, offset);
    harness
}

/// For 8 s, fails the reads of the files that `is_affected` accepts, while the second replica
/// gets `write_count` writes. Asserts that no replica is damaged. Returns whether the WAL stalled.
fn run_read_outage(is_affected: fn(FileId) -> bool, write_count: u64) -> bool {
    let mut disk = create_checkpointed().engine.into_disk();
    disk.lose_power();
    let (is_failing, page_failure_count) = (Cell::new(false), Cell::new(0));
    let filter = |request: &Request| match *request {
        Request::Read { file, .. } if is_failing.get() && is_affected(file) => {
            page_failure_count.update(|count| count + u32::from(file == FileId::Data(0)));
            Err(DiskError::Failed("injected error".into()))
        }
        _ => Ok(()),
    };
    let options = EngineOptions::for_simulation();
    let mut harness = Harness::open(FilteredDisk::new(&mut disk, filter), options);
    harness.run_for(IDLE_TIME);
    is_failing.set(true);
    harness.write(FIRST, 0..1, 2);
    for index in 2..2 + write_count {
        harness.append_entry(SECOND, build_entry(index, build_write(8..9, index))).unwrap();
        harness.commit_entries(SECOND, index);
    }
    let position = harness.request_sync();
    harness.run_for(Duration::from_secs(8));
    let is_stalled = harness.get_durable_position() < position;
    assert!(page_failure_count.get() > 6, "the write-back did not retry its read for 3 s");
    is_failing.set(false);
    harness.checkpoint();
    assert_eq!(harness.damaged, []);
    harness.assert_data(FIRST, 0..1, 2);
    is_stalled
}

#[test]
fn outage_of_all_reads_damages_nothing_although_the_wal_is_full() {
    assert!(run_read_outage(|_| true, WAL_FILLING_WRITE_COUNT));
}

#[test]
fn outage_of_the_data_file_damages_nothing_while_no_write_waits() {
    assert!(!run_read_outage(|file| file == FileId::Data(0), 1));
}
