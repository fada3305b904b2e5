//! Punches that fail or fall behind must neither hold the checkpoint nor use up space.

use std::{cell::Cell, ops::Range, time::Duration};

use qvol_core::{BLOCK_BYTES, Storage};
use qvol_storage::{DiskError, EngineOptions, FileId, Request, SimulatedDisk};

use crate::{
    filtered_disk::FilteredDisk,
    harness::{FIRST, Harness, SECOND, build_data, build_zero},
    io_errors::fail_if,
};

const PAGE_BLOCKS: u64 = 256;
const EXTENT_BLOCKS: u64 = 64 * PAGE_BLOCKS;

#[test]
fn discard_frees_a_full_disk_although_one_punch_fails() {
    let options = EngineOptions::for_simulation();
    let mut harness = Harness::create(options);
    (0..64).for_each(|index| harness.write(FIRST, index * 64..(index + 1) * 64, 1));
    harness.checkpoint();
    let list_blocks = || (0..20).map(|index| index * EXTENT_BLOCKS..index * EXTENT_BLOCKS + 1);
    list_blocks().for_each(|blocks| harness.write(SECOND, blocks, 2));
    let mut disk = harness.engine.into_disk();
    // Another program takes the space of the reserve file too.
    disk.set_capacity(disk.get_used_bytes() - options.wal_bytes);
    let has_failed = Cell::new(false);
    let filter = |request: &Request| {
        fail_if(matches!(request, Request::Punch { .. }) && !has_failed.replace(true))
    };
    let mut harness = Harness::open(FilteredDisk::new(&mut disk, filter), options);
    harness.run_for(Duration::from_secs(2));
    assert!(harness.get_backlog_bytes() > 0);

    harness.apply(FIRST, build_zero(0..4096)).unwrap();
    harness.run_for(Duration::from_secs(10));
    assert!(has_failed.get());
    assert_eq!(harness.get_backlog_bytes(), 0);
    assert!(!harness.get_space().is_full);
    list_blocks().for_each(|blocks| harness.assert_data(SECOND, blocks, 2));
}

#[test]
fn punches_that_fail_briefly_leak_no_space() {
    let mut harness = Harness::create(EngineOptions::for_simulation());
    harness.write(FIRST, 0..64, 1);
    harness.checkpoint();
    let (mut disk, mut failures) = (harness.engine.into_disk(), 0..3);
    let filter = |request: &Request| {
        fail_if(matches!(request, Request::Punch { .. }) && failures.next().is_some())
    };
    let mut harness = Harness::open(FilteredDisk::new(&mut disk, filter), harness.options);
    harness.apply(FIRST, build_zero(0..64)).unwrap();
    harness.checkpoint();
    drop(harness);
    assert_eq!(count_pages(&disk, |file| matches!(file, FileId::Blocks(..))), 0);
}

#[test]
fn punches_that_keep_failing_pause_until_the_next_checkpoint() {
    let mut harness = Harness::create(EngineOptions::for_simulation());
    harness.write(FIRST, 0..64, 1);
    harness.checkpoint();
    let (mut disk, is_failing) = (harness.engine.into_disk(), Cell::new(true));
    let filter =
        |request: &Request| fail_if(matches!(request, Request::Punch { .. }) && is_failing.get());
    let mut harness = Harness::open(FilteredDisk::new(&mut disk, filter), harness.options);
    harness.apply(FIRST, build_zero(0..64)).unwrap();
    harness.checkpoint();
    is_failing.set(false);
    harness.write(SECOND, 0..1, 2);
    harness.checkpoint();
    drop(harness);
    assert_eq!(count_pages(&disk, |file| matches!(file, FileId::Blocks(FIRST, _))), 0);
}

/// Discards 8 separate ranges, and runs for 30 s while the punches of `failing_bytes` fail, and
/// then for `recovery_time` without failures. Returns the pages of data that are left.
fn count_pages_after_failed_punches(failing_bytes: Range<u64>, recovery_time: Duration) -> usize {
    let list_blocks = || (0..8).map(|index| index * PAGE_BLOCKS..index * PAGE_BLOCKS + 1);
    let mut harness = Harness::create(EngineOptions::for_simulation());
    list_blocks().for_each(|blocks| harness.write(FIRST, blocks, 1));
    harness.checkpoint();
    let (mut disk, is_failing) = (harness.engine.into_disk(), Cell::new(true));
    let filter = |request: &Request| {
        let is_affected = matches!(request, Request::Punch { ranges, .. }
            if ranges.iter().any(|bytes| failing_bytes.contains(&bytes.start)));
        fail_if(is_affected && is_failing.get())
    };
    let mut harness = Harness::open(FilteredDisk::new(&mut disk, filter), harness.options);
    list_blocks().for_each(|blocks| harness.apply(FIRST, build_zero(blocks)).unwrap());
    harness.run_for(Duration::from_secs(30));
    is_failing.set(false);
    harness.run_for(recovery_time);
    drop(harness);
    count_pages(&disk, |file| matches!(file, FileId::Blocks(..)))
}

#[test]
fn paused_punches_resume_without_a_checkpoint() {
    assert_eq!(count_pages_after_failed_punches(0..u64::MAX, Duration::from_secs(10)), 0);
}

#[test]
fn range_whose_punch_keeps_failing_blocks_no_other() {
    assert_eq!(count_pages_after_failed_punches(0..BLOCK_BYTES, Duration::ZERO), 1);
}

/// Writes 64 blocks at each end of 64 extents, and discards every other one in `round_count`
/// generations, while no punch succeeds. Returns the disk.
fn discard_without_punching(round_count: u64) -> SimulatedDisk {
    let options = EngineOptions::for_simulation();
    let list_starts = |extent| [extent * EXTENT_BLOCKS, (extent + 1) * EXTENT_BLOCKS - 64];
    let mut harness = Harness::create(options);
    (0..64).flat_map(list_starts).for_each(|start| harness.write(FIRST, start..start + 64, 1));
    harness.checkpoint();
    let mut disk = harness.engine.into_disk();
    let filter = |request: &Request| match request {
        Request::Punch { .. } => Err(DiskError::Exhausted("injected error".into())),
        _ => Ok(()),
    };
    let mut harness = Harness::open(FilteredDisk::new(&mut disk, filter), options);
    for round in 0..round_count {
        for extent in 0..64 {
            let block = list_starts(extent)[round as usize % 2] + round / 2 * 2;
            harness.apply(FIRST, build_zero(block..block + 1)).unwrap();
        }
        harness.run_until(|harness| harness.get_backlog_bytes() == 0);
    }
    drop(harness);
    disk
}

fn count_pages(disk: &SimulatedDisk, is_counted: impl Fn(FileId) -> bool) -> usize {
    disk.list_pages().into_iter().filter(|(file, _)| is_counted(*file)).count()
}

#[test]
fn checkpoint_does_not_grow_with_the_discards_that_wait_for_punches() {
    let [short_bytes, long_bytes] = [2, 64].map(|round_count| {
        let disk = discard_without_punching(round_count);
        disk.read_file(FileId::Checkpoint(0)).len() as u64
    });
    assert!(long_bytes <= short_bytes + BLOCK_BYTES, "from {short_bytes} to {long_bytes} bytes");
}

#[test]
fn unlisted_pages_that_were_discarded_as_a_whole_are_freed() {
    let mut harness = Harness::create(EngineOptions::for_simulation());
    let list_pages = || (0..64).map(|extent| extent * EXTENT_BLOCKS..extent * EXTENT_BLOCKS + 256);
    list_pages().for_each(|page| harness.write(FIRST, page.start..page.start + 16, 1));
    harness.checkpoint();
    list_pages().for_each(|page| harness.apply(FIRST, build_zero(page)).unwrap());
    harness.checkpoint();
    assert_eq!(count_pages(harness.get_disk(), |file| matches!(file, FileId::Blocks(..))), 0);
}

#[test]
fn finding_unlisted_blocks_frees_them_all_and_adds_no_table_page() {
    let mut harness = Harness::open(discard_without_punching(8), EngineOptions::for_simulation());
    harness.checkpoint();
    let disk = harness.get_disk();
    assert_eq!(count_pages(disk, |file| matches!(file, FileId::Blocks(..))), 64 * (128 - 8));
    assert_eq!(count_pages(disk, |file| matches!(file, FileId::Table(_))), 64 * 2);
    (0..64).for_each(|extent| {
        harness.assert_data(FIRST, extent * EXTENT_BLOCKS + 7..extent * EXTENT_BLOCKS + 64, 1);
    });
}

#[test]
fn allocated_bytes_are_exact_after_whole_pages_are_discarded() {
    let mut harness = Harness::create(EngineOptions::for_simulation());
    let write_block = |harness: &mut Harness, block| harness.write(FIRST, block..block + 1, 1);
    (0..8).for_each(|page| write_block(&mut harness, page * PAGE_BLOCKS));
    // The discarded page has more blocks than the others.
    let start = 8 * PAGE_BLOCKS;
    harness.write(FIRST, start..start + 64, 1);
    harness.checkpoint();
    harness.apply(FIRST, build_zero(start..start + PAGE_BLOCKS)).unwrap();
    harness.checkpoint();
    assert_eq!(harness.get_allocated_bytes(FIRST), 8 * BLOCK_BYTES);
}

#[test]
fn discard_frees_a_large_write_that_a_crash_cut_off_before_its_batch() {
    let mut harness = Harness::create(EngineOptions::for_simulation());
    harness.write(FIRST, 0..1, 1);
    harness.checkpoint();
    let (used_bytes, data) = (harness.get_disk().get_used_bytes(), build_data(0..64, 2));
    while !harness.stage_data(FIRST, 1 << 16, &data) {
        harness.run_step();
    }
    let mut harness = harness.restart(|_| {});
    assert!(harness.get_disk().get_used_bytes() >= used_bytes + (256 << 10));
    let start_time = harness.now;
    harness.apply(FIRST, build_zero(1 << 14..1 << 24)).unwrap();
    harness.checkpoint();
    assert!(harness.get_disk().get_used_bytes() < used_bytes + (64 << 10));
    let duration = harness.now - start_time;
    assert!(duration < Duration::from_secs(5), "the discard of 64 GiB took {duration:?}");
    harness.assert_data(FIRST, 0..1, 1);
}
