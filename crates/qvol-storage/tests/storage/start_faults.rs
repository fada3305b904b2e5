//! Faults that meet a start: an outage of the device, a full disk, and an unusual ring.

use std::{cell::Cell, time::Duration};

use qvol_core::{BlockContent, BlockData, Operation, Query, RecordKey, Storage};
use qvol_storage::{EngineOptions, FileId, Request, SimulatedDisk};

use crate::{
    damage::{assert_damage, corrupt_frame, create_checkpointed},
    filtered_disk::FilteredDisk,
    harness::{FIRST, Harness, RECOVERY_INDEX, SECOND, build_entry, build_write},
    io_errors::{create_busy_disk, fail_if},
};

#[test]
fn outage_of_some_seconds_at_any_point_of_a_start_costs_nothing() {
    const REQUEST_TIME: Duration = Duration::from_millis(1);
    // The shorter outage ends while a failed read is being split.
    for outage in [Duration::from_millis(400), Duration::from_secs(8)] {
        for first_index in 0.. {
            let (mut disk, request_count) = (create_busy_disk(), Cell::new(0));
            let remaining_time = Cell::new(outage);
            let filter = |request: &Request| {
                if request_count.replace(request_count.get() + 1) < first_index {
                    return Ok(());
                }
                let (duration, can_fail) = match request {
                    Request::Sleep { duration } => (*duration, false),
                    _ => (REQUEST_TIME, true),
                };
                let time = remaining_time.replace(remaining_time.get().saturating_sub(duration));
                fail_if(can_fail && !time.is_zero())
            };
            let options = EngineOptions::for_simulation();
            let mut harness = Harness::open(FilteredDisk::new(&mut disk, filter), options);
            let is_after_start = request_count.get() <= first_index;
            remaining_time.set(Duration::ZERO);
            assert_eq!(harness.damaged, [], "outage of {outage:?} from request {first_index}");
            assert_eq!(harness.get_tail(FIRST), [build_entry(3, build_write(64..128, 3))]);
            harness.assert_data(FIRST, 8..12, 2);
            if is_after_start {
                assert!(first_index > 16);
                break;
            }
        }
    }
}

#[test]
fn start_on_a_wholly_unreadable_wal_takes_under_30_s() {
    const READ_TIME: Duration = Duration::from_millis(2);
    let options = EngineOptions { wal_bytes: 64 << 20, ..EngineOptions::for_simulation() };
    let mut harness = Harness::create(options);
    harness.write(FIRST, 0..1, 1);
    harness.checkpoint();
    let (mut disk, elapsed) = (harness.engine.into_disk(), Cell::new(Duration::ZERO));
    let filter = |request: &Request| {
        let is_failing = matches!(request, Request::Read { file: FileId::Wal, .. });
        let duration = match request {
            Request::Sleep { duration } => *duration,
            _ => READ_TIME * u32::from(is_failing),
        };
        elapsed.update(|elapsed| elapsed + duration);
        fail_if(is_failing)
    };
    assert_eq!(
        Harness::open(FilteredDisk::new(&mut disk, filter), options).damaged,
        [FIRST, SECOND]
    );
    assert!(elapsed.get() < Duration::from_secs(30), "the start took {:?}", elapsed.get());
}

#[test]
fn damage_that_was_cleared_does_not_cover_a_batch_that_is_lost_later() {
    let mut harness = create_checkpointed();
    harness.write(FIRST, 1000..1001, 2);
    harness.checkpoint();
    let (file, offset) = harness.locate_page(FIRST, 0);
    let mut harness = harness.restart(|_| {});
    // An idle engine drops the page that its start has read.
    harness.run_for(Duration::from_secs(11));
    harness.get_disk_mut().corrupt_byte(file, offset);
    harness.write(FIRST, 2000..2001, 3);
    harness.run_query(FIRST, Query::Blocks(0..1)).unwrap_err();
    harness.sync();
    harness.clear_damage(FIRST, RECOVERY_INDEX);
    harness.sync();
    assert_damage(harness.restart(|disk| corrupt_frame(disk, 2, 30)), &[FIRST]);
}

#[test]
fn batch_with_a_large_record_is_found_after_the_end_of_the_ring() {
    let mut harness = create_checkpointed();
    while harness.get_disk().list_wal_writes().pop().unwrap().end < 600 << 10 {
        harness.write(FIRST, 8..12, 2);
    }
    harness.checkpoint();
    let record = (RecordKey::Replica(FIRST), vec![1; 450 << 10].into());
    harness.put_record(record.0, Clone::clone(&record.1));
    harness.sync();
    assert_eq!(harness.get_disk().list_wal_writes().pop().unwrap().start, 0);
    let harness = harness.restart(|_| {});
    assert!(harness.list_records() == [record]);
    assert_damage(harness, &[]);
}

#[test]
fn copy_of_the_wal_in_a_volume_is_not_taken_for_batches() {
    let mut harness = create_checkpointed();
    // The payload starts at one of these distances from a page's first sector.
    for (index, padding_length) in (0..8).map(|index| (index, index as usize * 496)) {
        let batch = harness.get_disk().list_wal_writes().pop().unwrap();
        let wal = harness.get_disk().read_file(FileId::Wal);
        let mut bytes = vec![0; 8192];
        bytes[padding_length..][..4096].copy_from_slice(&wal[batch.start as usize..][..4096]);
        let data = BlockData::new(bytes.into());
        let first_block = 8 + 2 * index;
        harness.apply(FIRST, Operation::Write { first_block, data: data.clone() }).unwrap();
        harness = harness.restart(|_| {});
        let content = harness.read(FIRST, first_block..first_block + 2).remove(0).content;
        assert!(content == BlockContent::Data(data));
    }
    assert_damage(harness, &[]);
}

#[test]
fn wal_of_another_disk_damages_all_replicas() {
    let mut other =
        Harness::open(SimulatedDisk::new(2, <_>::default()), EngineOptions::for_simulation());
    other.create_replica(FIRST).unwrap();
    (0..4).for_each(|seed| other.write(FIRST, 0..4, seed));
    let harness = create_checkpointed()
        .restart(|disk| disk.restore_files(other.get_disk(), |file| file == FileId::Wal));
    assert_damage(harness, &[FIRST, SECOND]);
}

#[test]
fn checkpoints_from_several_laps_ago_damage_all_replicas() {
    let mut harness = create_checkpointed();
    let backup = harness.get_disk().clone();
    (0..400).for_each(|seed| harness.write(FIRST, 8..9, seed));
    let is_checkpoint = |file| matches!(file, FileId::Checkpoint(_));
    let harness = harness.restart(|disk| disk.restore_files(&backup, is_checkpoint));
    assert_damage(harness, &[FIRST, SECOND]);
}

#[test]
fn start_reads_only_the_live_part_of_the_wal_and_still_finds_a_lost_batch() {
    const MIB: u64 = 1 << 20;
    let options =
        EngineOptions { wal_bytes: 64 * MIB, min_extent_blocks: u64::MAX, ..<_>::default() };
    // The live part starts in the first lap, before the ring's end, and in the second lap.
    for write_count in [1, 240, 300] {
        let mut harness = Harness::create(options);
        harness.write(SECOND, 0..4, 1);
        (0..write_count).for_each(|seed| harness.write(FIRST, 0..64, seed));
        harness.checkpoint();
        (0..16).for_each(|seed| harness.write(FIRST, 0..64, seed));
        harness.write(SECOND, 8..9, 2);
        let (mut disk, old_bytes) =
            (harness.get_disk().clone(), harness.get_disk().get_read_bytes());
        let mut harness = harness.restart(|_| {});
        let read_bytes = harness.get_disk().get_read_bytes() - old_bytes;
        assert!(read_bytes < 18 * MIB, "the start read {read_bytes} bytes");
        harness.assert_data(FIRST, 0..64, 15);

        corrupt_frame(&mut disk, 8, 30);
        let mut harness = Harness::open(disk, options);
        assert_eq!(harness.damaged, [FIRST]);
        harness.assert_data(SECOND, 8..9, 2);
    }
}
