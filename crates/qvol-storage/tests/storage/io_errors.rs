//! A transient or local I/O error costs only what it touched.

use std::{cell::Cell, time::Duration};

use qvol_core::{BlockContent, Query, QueryResult, Storage, StorageError};
use qvol_storage::{DiskError, EngineOptions, FileId, Request, SectorDefect, SimulatedDisk};

use crate::{
    damage::{assert_damage, create_checkpointed, create_with_unreadable_tail_entry},
    filtered_disk::FilteredDisk,
    harness::{FIRST, Harness, SECOND, build_entry, build_write, build_zero},
    unreadable_pages::create_with_unreadable_page,
};

pub fn fail_if(is_failing: bool) -> Result<(), DiskError> {
    if is_failing { Err(DiskError::Failed("injected error".into())) } else { Ok(()) }
}

/// Has data in the files, in the WAL, and in a tail entry that bypassed the WAL.
pub fn create_busy_disk() -> SimulatedDisk {
    let mut harness = create_checkpointed();
    harness.write(FIRST, 8..12, 2);
    harness.append_entry(FIRST, build_entry(3, build_write(64..128, 3))).unwrap();
    harness.sync();
    let mut disk = harness.engine.into_disk();
    disk.lose_power();
    disk
}

#[test]
fn one_failed_request_at_any_point_of_a_start_costs_nothing() {
    for failing_index in 0.. {
        let (mut disk, request_count) = (create_busy_disk(), Cell::new(0));
        let filter =
            |_: &Request| fail_if(request_count.replace(request_count.get() + 1) == failing_index);
        let mut harness =
            Harness::open(FilteredDisk::new(&mut disk, filter), EngineOptions::for_simulation());
        let is_after_start = request_count.get() <= failing_index;
        assert_eq!(harness.get_tail(FIRST), [build_entry(3, build_write(64..128, 3))]);
        harness.assert_data(FIRST, 0..4, 1);
        harness.assert_data(FIRST, 8..12, 2);
        assert_eq!(harness.damaged, []);
        if is_after_start {
            return assert!(failing_index > 16);
        }
    }
}

#[test]
fn unreadable_sector_of_the_wal_costs_at_most_the_blocks_in_it() {
    let batch = create_busy_disk().list_wal_writes().into_iter().nth_back(1).unwrap();
    // Free space, the sector at which the next batch would start, and data of block 9.
    let last_end = create_busy_disk().list_wal_writes().pop().unwrap().end;
    for (offset, corrupt_count) in [(1 << 19, 0), (last_end, 0), (batch.start + 7000, 1)] {
        let mut disk = create_busy_disk();
        disk.damage_sector(FileId::Wal, offset, SectorDefect::Unreadable);
        let mut harness = Harness::open(disk, EngineOptions::for_simulation());
        let corrupt_runs = harness
            .read(FIRST, 8..12)
            .into_iter()
            .filter(|run| run.content == BlockContent::Corrupt);
        assert_eq!(corrupt_runs.map(|run| run.block_count).sum::<u64>(), corrupt_count);
        assert_damage(harness, &[]);
    }
}

#[test]
fn unreadable_block_is_the_only_corrupt_one_of_its_read() {
    let mut harness = create_checkpointed();
    let (file, offset) = harness.locate_data(FIRST, 2);
    let mut harness = harness.restart(|disk| disk.make_unreadable(file, offset));
    let runs = harness.read(FIRST, 0..4);
    let corrupt_runs = runs.iter().filter(|run| run.content == BlockContent::Unreadable);
    assert!(corrupt_runs.flat_map(|run| run.get_blocks()).eq([2]));
    assert_damage(harness, &[]);
}

#[test]
fn page_that_stays_unreadable_damages_only_its_replica() {
    let mut harness = create_with_unreadable_page();
    assert_eq!(harness.run_query(FIRST, Query::Blocks(0..1)), Err(StorageError::Unavailable));
    harness.sync();
    assert_damage(harness, &[FIRST]);
}

#[test]
fn outage_of_the_whole_disk_for_some_seconds_damages_nothing() {
    let (mut disk, is_failing) = (create_busy_disk(), Cell::new(false));
    let filter =
        |request: &Request| fail_if(is_failing.get() && !matches!(request, Request::Sleep { .. }));
    let options = EngineOptions::for_simulation();
    let mut harness = Harness::open(FilteredDisk::new(&mut disk, filter), options);
    // The start has read the only page of each map. An idle engine drops them.
    harness.run_for(Duration::from_secs(11));
    // The WAL, a write that bypasses it, the write-back and a read of the table all fail.
    is_failing.set(true);
    harness.append_entry(SECOND, build_entry(2, build_write(1024..1088, 2))).unwrap();
    harness.commit_entries(SECOND, 2);
    let position = harness.request_sync();
    harness.start_query(0, SECOND, Query::Blocks(0..4));
    harness.run_for(Duration::from_secs(8));
    assert!(harness.get_durable_position() < position && harness.results.is_empty());
    is_failing.set(false);
    harness.run_until(|harness| !harness.results.is_empty());
    assert!(harness.results[0].1.is_ok());
    harness.checkpoint();
    assert_eq!(harness.damaged, []);
    drop(harness);
    disk.lose_power();
    let mut harness = assert_damage(Harness::open(disk, options), &[]);
    harness.assert_data(FIRST, 8..12, 2);
    harness.assert_data(SECOND, 1024..1088, 2);
}

#[test]
fn one_failed_write_or_sync_is_repeated() {
    for inject_fault in [SimulatedDisk::fail_next_writes, SimulatedDisk::fail_next_syncs] {
        // The faulty I/O is a WAL write, a write that bypasses the WAL, or part of the write-back.
        for (block_count, is_in_write_back) in [(1, false), (64, false), (1, true)] {
            let mut harness = create_checkpointed();
            inject_fault(harness.get_disk_mut(), u32::from(!is_in_write_back));
            harness.write(FIRST, 0..block_count, 2);
            inject_fault(harness.get_disk_mut(), u32::from(is_in_write_back));
            harness.checkpoint();
            assert_damage(harness, &[]).assert_data(FIRST, 0..block_count, 2);
        }
    }
}

#[test]
fn failed_sync_of_the_table_does_not_bring_back_a_discarded_page() {
    for seed in 0..20 {
        let mut harness = Harness::open(
            SimulatedDisk::new(seed, <_>::default()),
            EngineOptions::for_simulation(),
        );
        harness.create_replica(FIRST).unwrap();
        // More pages than the table cache holds, so that the second write-back has to read some.
        let first_blocks = (0..200).map(|page| page * 256);
        first_blocks.clone().for_each(|block| harness.write(FIRST, block..block + 1, 1));
        harness.checkpoint();
        harness.apply(FIRST, build_zero(0..1 << 20)).unwrap();
        harness.checkpoint();
        // Partial discards write only the table, and fit in one generation.
        for block in first_blocks.clone() {
            let index = harness.get_progress(FIRST).unwrap().commit_index + 1;
            harness
                .append_entry(FIRST, build_entry(index, build_zero(block + 1..block + 2)))
                .unwrap();
        }
        harness.commit_entries(FIRST, 200);
        harness.sync();
        harness.commit_entries(FIRST, 401);
        harness.sync();
        harness.run_for(Duration::from_secs(1));
        harness.get_disk_mut().fail_next_syncs(1);
        harness.checkpoint();
        for block in first_blocks {
            let run = harness.read(FIRST, block..block + 1).remove(0);
            assert_eq!((run.version, run.content), (201, BlockContent::Zero));
        }
        assert_eq!(harness.damaged, []);
    }
}

#[test]
fn failed_punch_damages_nothing() {
    let mut disk = create_busy_disk();
    let filter = |request: &Request| fail_if(matches!(request, Request::Punch { .. }));
    let mut harness =
        Harness::open(FilteredDisk::new(&mut disk, filter), EngineOptions::for_simulation());
    harness.apply(SECOND, build_zero(0..4)).unwrap();
    harness.checkpoint();
    assert_eq!(harness.read(SECOND, 0..4)[0].content, BlockContent::Zero);
    assert_eq!(harness.damaged, []);
}

#[test]
fn short_bursts_of_errors_on_a_disk_that_stays_full_damage_nothing() {
    for file in [FileId::Checkpoint(0), FileId::Checkpoint(1)] {
        let mut disk = create_checkpointed().engine.into_disk();
        let (error_count, is_full) = (Cell::new(0), Cell::new(true));
        let filter = |request: &Request| match request {
            Request::Write { file: other, .. } if *other == file && is_full.get() => {
                fail_if(error_count.replace(u32::saturating_sub(error_count.get(), 1)) > 0)?;
                Err(DiskError::NoSpace)
            }
            _ => Ok(()),
        };
        let mut harness =
            Harness::open(FilteredDisk::new(&mut disk, filter), EngineOptions::for_simulation());
        harness.write(FIRST, 0..1, 2);
        for _ in 0..3 {
            error_count.set(3);
            harness.run_for(Duration::from_secs(20));
            assert_eq!((error_count.get(), &harness.damaged), (0, &vec![]), "with {file}");
        }
        is_full.set(false);
        harness.checkpoint();
        harness.assert_data(FIRST, 0..1, 2);
    }
}

#[test]
fn wal_outage_of_any_length_only_makes_the_waiting_replicas_unwritable() {
    let mut harness = create_checkpointed();
    harness.get_disk_mut().fail_next_writes(u32::MAX);
    harness.append_entry(FIRST, build_entry(2, build_write(0..1, 2))).unwrap();
    harness.commit_entries(FIRST, 2);
    harness.request_sync();
    for (seconds, expected) in [(9, false), (2, true), (3600, true)] {
        harness.run_for(Duration::from_secs(seconds));
        assert_eq!([FIRST, SECOND].map(|id| harness.is_unwritable(id)), [expected, false]);
    }
    harness.get_disk_mut().fail_next_writes(0);
    harness.sync();
    assert!(!harness.is_unwritable(FIRST));
    let mut harness = assert_damage(harness, &[]);
    harness.assert_data(FIRST, 0..1, 2);
    harness.assert_data(SECOND, 0..4, 1);
}

#[test]
fn write_outage_that_starts_before_a_write_back_damages_nothing() {
    let mut harness = create_checkpointed();
    harness.write(FIRST, 0..1, 2);
    harness.get_disk_mut().fail_next_writes(u32::MAX);
    harness.run_for(Duration::from_secs(30));
    assert_eq!([FIRST, SECOND].map(|id| harness.is_unwritable(id)), [true, false]);
    harness.get_disk_mut().fail_next_writes(0);
    harness.write(FIRST, 1..2, 2);
    harness.checkpoint();
    assert!(!harness.is_unwritable(FIRST));
    assert_damage(harness, &[]).assert_data(FIRST, 0..2, 2);
}

#[test]
fn write_back_that_keeps_failing_loses_nothing_and_only_makes_replicas_unwritable() {
    let files = [FileId::Data(0), FileId::Space, FileId::Checkpoint(0), FileId::Checkpoint(1)];
    for (file, restarts) in files.into_iter().flat_map(|file| [(file, false), (file, true)]) {
        let (mut disk, is_failing) = (create_checkpointed().engine.into_disk(), Cell::new(false));
        let filter = |request: &Request| {
            let is_write = matches!(request, Request::Write { .. } | Request::Sync { .. });
            fail_if(is_failing.get() && is_write && request.get_file() == Some(file))
        };
        let options = EngineOptions::for_simulation();
        let mut harness = Harness::open(FilteredDisk::new(&mut disk, filter), options);
        let list_states =
            |harness: &Harness<_>| [FIRST, SECOND].map(|id| harness.is_unwritable(id));
        is_failing.set(true);
        harness.write(FIRST, 0..64, 2);
        harness.run_for(Duration::from_secs(8));
        assert_eq!(list_states(&harness), [false, false], "with {file}");
        harness.write(FIRST, 64..65, 2);
        harness.run_for(Duration::from_secs(900));
        assert!(harness.is_write_back_failing(), "with {file}");
        assert_eq!(list_states(&harness), [true, false], "with {file}");
        while harness.has_credit() {
            harness.write(FIRST, 64..65, 2);
        }
        assert_eq!(list_states(&harness), [true, true], "with {file}");
        [0..64, 64..65].into_iter().for_each(|blocks| harness.assert_data(FIRST, blocks, 2));
        if !restarts {
            is_failing.set(false);
            harness.checkpoint();
            assert_eq!(list_states(&harness), [false, false], "with {file}");
        }
        assert_eq!(harness.damaged, []);
        drop(harness);
        disk.lose_power();
        let mut harness = assert_damage(Harness::open(disk, options), &[]);
        [0..64, 64..65].into_iter().for_each(|blocks| harness.assert_data(FIRST, blocks, 2));
        harness.assert_data(SECOND, 0..4, 1);
    }
}

fn is_write_at(request: &Request, (bad_file, bad_offset): (FileId, u64)) -> bool {
    let Request::Write { file, offset, buffers, .. } = request else { return false };
    let length: u64 = buffers.iter().map(|bytes| bytes.len() as u64).sum();
    *file == bad_file && (*offset..offset + length).contains(&bad_offset)
}

#[test]
fn intermittent_write_errors_of_the_data_file_stall_other_replicas_for_under_3_s() {
    let (mut disk, mut write_count) = (create_busy_disk(), 0);
    let filter = |request: &Request| {
        let is_affected = matches!(request, Request::Write { file: FileId::Data(_), .. });
        write_count += u32::from(is_affected);
        fail_if(is_affected && write_count % 7 == 0)
    };
    let mut harness =
        Harness::open(FilteredDisk::new(&mut disk, filter), EngineOptions::for_simulation());
    (0..19).for_each(|index| harness.write(FIRST, 200 + 2 * index..201 + 2 * index, 2));
    let start_time = harness.now;
    (2..300).for_each(|seed| harness.write(SECOND, 8..9, seed));
    let duration = harness.now - start_time;
    assert!(duration < Duration::from_secs(3), "the other replica's writes took {duration:?}");
    harness.checkpoint();
    assert_eq!(harness.damaged, []);
    (0..19).for_each(|index| harness.assert_data(FIRST, 200 + 2 * index..201 + 2 * index, 2));
}

#[test]
fn unwritable_block_stalls_other_replicas_for_under_2_s() {
    let mut harness = create_checkpointed();
    let (location, mut disk) = (harness.locate_data(FIRST, 0), harness.engine.into_disk());
    let filter = |request: &Request| fail_if(is_write_at(request, location));
    let options = EngineOptions::for_simulation();
    let mut harness = Harness::open(FilteredDisk::new(&mut disk, filter), options);
    harness.write(FIRST, 0..1, 2);
    (0..300).for_each(|seed| harness.write(SECOND, 8..9, seed));
    assert!(harness.now < Duration::from_secs(2), "the writes took {:?}", harness.now);
    drop(harness);
    assert_damage(Harness::open(disk, options), &[]).assert_data(FIRST, 0..1, 2);
}

/// An expected failure. See `journal/bugs/unwritable-metadata-sector-retires-disk.md`.
#[test]
#[should_panic(expected = "the sector stops the checkpoints")]
fn checkpoint_sector_that_stays_unwritable_stops_no_checkpoint() {
    let (mut disk, is_failing) = (create_checkpointed().engine.into_disk(), Cell::new(false));
    let filter = |request: &Request| {
        fail_if(is_failing.get() && is_write_at(request, (FileId::Checkpoint(0), 0)))
    };
    let mut harness =
        Harness::open(FilteredDisk::new(&mut disk, filter), EngineOptions::for_simulation());
    is_failing.set(true);
    harness.write(FIRST, 0..4, 2);
    harness.run_for(Duration::from_secs(30));
    assert!(!harness.is_write_back_failing(), "the sector stops the checkpoints");
}

#[test]
fn data_sector_that_stays_unwritable_stops_no_checkpoint() {
    let mut harness = create_checkpointed();
    let (location, mut disk) = (harness.locate_data(FIRST, 1), harness.engine.into_disk());
    let filter = |request: &Request| fail_if(is_write_at(request, location));
    let options = EngineOptions::for_simulation();
    let mut harness = Harness::open(FilteredDisk::new(&mut disk, filter), options);
    // The later rounds allocate the freed block again.
    for seed in 2..200 {
        harness.write(FIRST, 0..4, seed);
        harness.write(SECOND, 64..65 + seed % 64, seed);
        harness.run_for(Duration::from_secs(6));
        assert_eq!(harness.get_backlog_bytes(), 0, "in round {seed}");
        harness.assert_data(FIRST, 0..4, seed);
    }
    assert!(harness.check_space().is_clean());
    drop(harness);
    disk.lose_power();
    assert_damage(Harness::open(disk, options), &[]).assert_data(FIRST, 0..4, 199);
}

#[test]
fn failed_write_beside_an_unreadable_tail_entry_leaves_the_checkpoint_readable() {
    let mut harness = create_with_unreadable_tail_entry();
    // The first write of this entry's batch is the one that bypasses the WAL.
    let entry = build_entry(3, build_write(1024..1088, 3));
    harness.append_entry(FIRST, entry.clone()).unwrap();
    harness.get_disk_mut().fail_next_writes(1);
    harness.sync();
    harness.checkpoint();
    assert_eq!(assert_damage(harness.restart(|_| {}), &[]).get_tail(FIRST)[1], entry);
}

#[test]
fn block_is_not_corrupt_while_the_whole_device_fails_reads_for_some_seconds() {
    let mut disk = create_checkpointed().engine.into_disk();
    disk.lose_power();
    let is_failing = Cell::new(false);
    let filter =
        |request: &Request| fail_if(is_failing.get() && matches!(request, Request::Read { .. }));
    let mut harness =
        Harness::open(FilteredDisk::new(&mut disk, filter), EngineOptions::for_simulation());
    let expected = harness.read(FIRST, 0..1)[0].version;
    is_failing.set(true);
    harness.start_query(0, FIRST, Query::Blocks(2..3));
    harness.run_for(Duration::from_secs(8));
    assert!(harness.results.is_empty(), "{:?}", harness.results);
    is_failing.set(false);
    harness.run_for(Duration::from_secs(3));
    let (_, Ok(QueryResult::Blocks(runs))) = harness.results.remove(0) else { panic!("no blocks") };
    assert_eq!((runs[0].version, runs[0].is_corrupt()), (expected, false));
}

/// A punch ends with a sync of the data file, whose failure can drop the write-back's writes.
#[test]
fn failed_sync_of_a_punch_at_any_step_of_a_write_back_loses_nothing() {
    let options = EngineOptions { min_extent_blocks: u64::MAX, ..EngineOptions::for_simulation() };
    let mut original = Harness::create(options);
    original.write(FIRST, 0..64, 1);
    original.write(FIRST, 64..128, 1);
    original.checkpoint();
    original.options.min_extent_blocks = 16;
    let mut original = original.restart(|_| {});
    (0..256).for_each(|index| original.write(SECOND, index * 64..(index + 1) * 64, 1));
    original.delete_replica(SECOND);
    original.checkpoint();
    for step_count in 0..40 {
        let mut harness = Harness::open(original.get_disk().clone(), options);
        let used_bytes = harness.get_disk().get_used_bytes();
        harness.run_until(|harness| harness.get_disk().get_used_bytes() < used_bytes);
        // These fill a generation.
        harness.write(FIRST, 0..64, 2);
        harness.write(FIRST, 64..128, 2);
        (0..step_count).for_each(|_| harness.run_step());
        harness.get_disk_mut().fail_next_syncs(1);
        harness.checkpoint();
        harness.get_disk_mut().fail_next_syncs(0);
        let mut harness = harness.restart(|_| {});
        assert_eq!(harness.damaged, [], "after {step_count} steps");
        [0..64, 64..128].into_iter().for_each(|blocks| harness.assert_data(FIRST, blocks, 2));
    }
}
