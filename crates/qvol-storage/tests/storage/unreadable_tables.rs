//! A write-back that retries a read of one replica's table delays the checkpoint of all replicas.

use std::{cell::Cell, time::Duration};

use qvol_core::{BLOCK_BYTES, Query, Storage};
use qvol_storage::{DiskError, EngineOptions, FileId, Request};

use crate::{
    damage::{assert_damage, create_checkpointed},
    filtered_disk::FilteredDisk,
    harness::{FIRST, Harness, SECOND, build_entry, build_write, build_zero},
};

/// This many writes of one block exceed the capacity of the WAL.
const WAL_FILLING_WRITE_COUNT: u64 = 300;

#[test]
fn unreadable_table_page_stalls_other_replicas_for_under_2_s() {
    let mut harness = create_checkpointed().restart(|_| {});
    harness.get_disk_mut().make_unreadable(FileId::Table(FIRST), 0);
    harness.write(FIRST, 0..1, 2);
    let start_time = harness.now;
    (0..WAL_FILLING_WRITE_COUNT).for_each(|seed| harness.write(SECOND, 8..9, seed));
    let duration = harness.now - start_time;
    assert!(duration < Duration::from_secs(2), "the writes took {duration:?}");
    assert_damage(harness, &[FIRST]);
}

#[test]
fn unreadable_table_page_that_is_not_in_use_delays_no_query() {
    let mut harness = create_checkpointed();
    [300, 600].into_iter().for_each(|block| harness.write(FIRST, block..block + 1, 2));
    harness.checkpoint();
    // Page 1 stays in the file, between two stored pages.
    harness.apply(FIRST, build_zero(256..512)).unwrap();
    harness.checkpoint();
    let mut harness =
        harness.restart(|disk| disk.make_unreadable(FileId::Table(FIRST), BLOCK_BYTES));
    let query = Query::Changes {
        blocks: 0..1024,
        excluded_versions: <_>::default(),
        max_bytes: 1 << 20,
        omits_data: false,
    };
    let start_time = harness.now;
    harness.run_query(FIRST, query).unwrap();
    let duration = harness.now - start_time;
    assert!(duration < Duration::from_millis(100), "the query took {duration:?}");
    harness.assert_data(FIRST, 600..601, 2);
    assert_damage(harness, &[]);
}

#[test]
fn unreadable_table_page_is_found_although_its_extent_is_written_back_meanwhile() {
    let mut harness = create_checkpointed().restart(|_| {});
    harness.get_disk_mut().make_unreadable(FileId::Table(FIRST), 0);
    let start_time = harness.now;
    harness.start_query(0, FIRST, Query::Blocks(0..1));
    while harness.results.is_empty() {
        assert!(harness.now - start_time < Duration::from_secs(15), "the query has no result");
        harness.write(FIRST, 256..257, 2);
        harness.checkpoint();
        harness.run_for(Duration::from_secs(1));
    }
    harness.sync();
    assert_eq!(harness.damaged, [FIRST]);
}

/// For 8 s, fails the reads of the files that `is_affected` accepts, while the second replica
/// gets `write_count` writes. Asserts that no replica is damaged. Returns whether the WAL stalled.
fn run_read_outage(is_affected: fn(FileId) -> bool, write_count: u64) -> bool {
    let mut disk = create_checkpointed().engine.into_disk();
    disk.lose_power();
    let (is_failing, table_failure_count) = (Cell::new(false), Cell::new(0));
    let filter = |request: &Request| match *request {
        Request::Read { file, .. } if is_failing.get() && is_affected(file) => {
            table_failure_count.update(|count| count + u32::from(file == FileId::Table(FIRST)));
            Err(DiskError::Failed("injected error".into()))
        }
        _ => Ok(()),
    };
    let options = EngineOptions::for_simulation();
    let mut harness = Harness::open(FilteredDisk::new(&mut disk, filter), options);
    is_failing.set(true);
    harness.write(FIRST, 0..1, 2);
    for index in 2..2 + write_count {
        harness.append_entry(SECOND, build_entry(index, build_write(8..9, index))).unwrap();
        harness.commit_entries(SECOND, index);
    }
    let position = harness.request_sync();
    harness.run_for(Duration::from_secs(8));
    let is_stalled = harness.get_durable_position() < position;
    assert!(table_failure_count.get() > 6, "the write-back did not retry its read for 3 s");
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
fn outage_of_one_table_damages_nothing_while_no_write_waits() {
    assert!(!run_read_outage(|file| file == FileId::Table(FIRST), 1));
}
