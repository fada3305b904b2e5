//! Bit rot, missing files and I/O errors.

use qvol_core::{BlockContent, BlockRun, Query, RecordKey, ReplicaId, Storage, StorageError};
use qvol_storage::{Buffer, Disk, EngineOptions, FileId, Request, Response, Side, SimulatedDisk};

use crate::harness::{FIRST, Harness, SECOND, build_data, build_entry, build_write};

const PAGE_BYTES: u64 = 4096;

/// Both replicas have blocks 0..4 with seed 1 in their files.
fn create_checkpointed() -> Harness {
    let mut harness = Harness::create(EngineOptions::for_simulation());
    harness.write(FIRST, 0..4, 1);
    harness.write(SECOND, 0..4, 1);
    harness.checkpoint();
    harness
}

/// The first replica's tail holds entry 2, of blocks 0..64, whose first block is corrupt.
fn create_with_unreadable_tail_entry() -> Harness {
    let mut harness = create_checkpointed();
    harness.append_entry(FIRST, build_entry(2, build_write(0..64, 2))).unwrap();
    harness.sync();
    let mut harness = harness.restart(|disk| disk.corrupt_byte(FileId::Blocks(FIRST, Side::B), 0));
    harness.checkpoint();
    harness
}

/// Returns the file offsets of the WAL's frames. The WAL must not have wrapped.
fn list_frame_offsets(disk: &mut SimulatedDisk) -> Vec<u64> {
    let request = Request::Read { file: FileId::Wal, offset: 0, buffer: Buffer::new(1 << 20) };
    let Ok(Response::Data(bytes)) = disk.run_blocking(request) else {
        panic!("the WAL is missing")
    };
    let offsets = (0..1 << 20).step_by(PAGE_BYTES as usize);
    offsets.filter(|&offset| bytes[offset as usize + 4..].starts_with(b"qvol")).collect()
}

/// Flips a bit at `offset` in the frame that has `later_count` frames after it.
pub fn corrupt_frame(disk: &mut SimulatedDisk, later_count: usize, offset: u64) {
    let frame_offset = *list_frame_offsets(disk).iter().nth_back(later_count).unwrap();
    disk.corrupt_byte(FileId::Wal, frame_offset + offset);
}

fn remove_file(disk: &mut SimulatedDisk, file: FileId) {
    disk.run_blocking(Request::Remove { file }).unwrap();
}

/// Asserts that exactly `expected` are damaged, now and after restarts, and that the others and a
/// new replica work.
fn assert_damage(mut harness: Harness, expected: &[ReplicaId]) -> Harness {
    for new_replica in [10, 11, 12].map(ReplicaId) {
        assert_eq!(harness.damaged, expected);
        for &replica in expected {
            let result = harness.run_query(replica, Query::Blocks(0..1));
            assert_eq!(result, Err(StorageError::Unavailable));
        }
        if !expected.contains(&SECOND) {
            harness.assert_data(SECOND, 0..4, 1);
        }
        harness.create_replica(new_replica).unwrap();
        harness.write(new_replica, 0..2, 7);
        if new_replica.0 > 10 {
            harness.checkpoint();
        }
        harness = harness.restart(|_| {});
        harness.assert_data(new_replica, 0..2, 7);
    }
    assert_eq!(harness.damaged, expected);
    harness
}

#[test]
fn defect_in_the_last_batch_is_a_torn_write() {
    for offset in [30, PAGE_BYTES] {
        let mut harness = create_checkpointed();
        let position = harness.get_durable_position();
        harness.write(FIRST, 0..4, 2);
        let mut harness = harness.restart(|disk| corrupt_frame(disk, 0, offset));
        assert_eq!(harness.get_durable_position(), position);
        harness.assert_data(FIRST, 0..4, 1);
        assert_damage(harness, &[]);
    }
}

#[test]
fn defect_in_an_earlier_batch_damages_only_its_replicas() {
    for offset in [30, PAGE_BYTES] {
        let mut harness = create_checkpointed();
        harness.write(FIRST, 0..4, 2);
        harness.write(SECOND, 8..9, 2);
        let position = harness.get_durable_position();
        let mut harness = harness.restart(|disk| corrupt_frame(disk, 1, offset));
        assert_eq!(harness.get_durable_position(), position);
        harness.assert_data(SECOND, 8..9, 2);
        assert_damage(harness, &[FIRST]);
    }
}

#[test]
fn lost_record_damages_its_replica() {
    let mut harness = create_checkpointed();
    harness.put_record(RecordKey::Replica(FIRST), "promise".into());
    harness.sync();
    harness.write(SECOND, 8..9, 2);
    assert_damage(harness.restart(|disk| corrupt_frame(disk, 1, 30)), &[FIRST]);
}

#[test]
fn two_unreadable_batches_in_a_row_damage_all_replicas() {
    let mut harness = create_checkpointed();
    (2..5).for_each(|seed| harness.write(FIRST, 0..4, seed));
    let harness =
        harness.restart(|disk| [1, 2].into_iter().for_each(|n| corrupt_frame(disk, n, 30)));
    assert_damage(harness, &[FIRST, SECOND]);
}

#[test]
fn missing_wal_damages_all_replicas() {
    let harness = create_checkpointed().restart(|disk| remove_file(disk, FileId::Wal));
    assert_damage(harness, &[FIRST, SECOND]);
}

#[test]
fn one_damaged_checkpoint_copy_is_harmless_and_is_rewritten() {
    let mut harness = create_checkpointed();
    for copy in [0, 1, 0] {
        harness = harness.restart(|disk| disk.corrupt_byte(FileId::Checkpoint(copy), 40));
        harness.run_for(std::time::Duration::from_secs(1));
    }
    assert_damage(harness, &[]);
}

#[test]
fn two_damaged_checkpoint_copies_damage_all_replicas() {
    let harness = create_checkpointed()
        .restart(|disk| (0..2).for_each(|copy| disk.corrupt_byte(FileId::Checkpoint(copy), 40)));
    assert_damage(harness, &[FIRST, SECOND]);
}

#[test]
fn missing_replica_file_damages_that_replica() {
    for file in [FileId::Table(FIRST), FileId::Blocks(FIRST, Side::A)] {
        assert_damage(create_checkpointed().restart(|disk| remove_file(disk, file)), &[FIRST]);
    }
}

#[test]
fn damaged_table_damages_that_replica_and_can_be_salvaged() {
    let mut harness = create_checkpointed();
    harness.write(FIRST, 100..104, 2);
    harness.checkpoint();
    let mut harness = harness.restart(|disk| disk.corrupt_byte(FileId::Table(FIRST), 0));
    assert_eq!(harness.run_query(FIRST, Query::Blocks(0..1)), Err(StorageError::Unavailable));
    let mut harness = assert_damage(harness, &[FIRST]);

    harness.clear_damage(FIRST);
    harness.sync();
    let mut harness = harness.restart(|_| {});
    harness.assert_data(FIRST, 100..104, 2);
    assert_eq!(harness.read(FIRST, 0..1)[0].content, BlockContent::Corrupt);
    assert_damage(harness, &[]);
}

#[test]
fn zeroed_table_page_is_not_mistaken_for_unwritten_blocks() {
    let punch = Request::Punch { file: FileId::Table(FIRST), offset: 0, length: PAGE_BYTES };
    let mut harness = create_checkpointed().restart(|disk| drop(disk.run_blocking(punch)));
    assert_eq!(harness.run_query(FIRST, Query::Blocks(0..1)), Err(StorageError::Unavailable));
    assert_damage(harness, &[FIRST]);
}

#[test]
fn bad_block_is_corrupt_at_its_version_until_it_is_repaired() {
    let mut harness = create_checkpointed()
        .restart(|disk| disk.corrupt_byte(FileId::Blocks(FIRST, Side::A), 2 * PAGE_BYTES));
    let corrupt =
        BlockRun { first_block: 2, block_count: 1, version: 1, content: BlockContent::Corrupt };
    assert_eq!(harness.read(FIRST, 0..4)[1], corrupt);
    let content = BlockContent::Data(build_data(2..3, 1));
    harness.repair_blocks(FIRST, vec![BlockRun { content, ..corrupt }]).unwrap();
    harness.checkpoint();
    let mut harness = assert_damage(harness, &[]);
    harness.assert_data(FIRST, 0..4, 1);
}

#[test]
fn bad_block_of_a_large_tail_entry_hides_its_data_and_is_corrupt_once_committed() {
    let mut harness = assert_damage(create_with_unreadable_tail_entry(), &[]);
    let tail = harness.get_tail(FIRST);
    assert!(tail.len() == 1 && tail[0].index == 2 && !tail[0].operation.is_well_formed());

    harness.commit_entries(FIRST, 2);
    for _ in 0..2 {
        let run = &harness.read(FIRST, 0..1)[0];
        assert_eq!((run.version, &run.content), (2, &BlockContent::Corrupt));
        harness.assert_data(FIRST, 1..64, 2);
        harness.checkpoint();
        harness = assert_damage(harness, &[]);
    }
}

#[test]
fn failed_write_or_sync_damages_only_the_replica_being_written() {
    let faults = [SimulatedDisk::fail_next_writes, SimulatedDisk::fail_next_syncs];
    for inject_fault in faults {
        // The faulty I/O is a WAL write, a write that bypasses the WAL, or part of the sweep.
        for (block_count, is_in_sweep) in [(1, false), (64, false), (1, true)] {
            let mut harness = create_checkpointed();
            inject_fault(harness.get_disk_mut(), u32::from(!is_in_sweep));
            harness.write(FIRST, 0..block_count, 2);
            assert_eq!(harness.damaged.is_empty(), is_in_sweep);
            inject_fault(harness.get_disk_mut(), u32::from(is_in_sweep));
            harness.run_until(|harness| !harness.damaged.is_empty());
            harness.sync();
            assert_damage(harness, &[FIRST]);
        }
    }
}

#[test]
fn wal_that_keeps_failing_damages_all_replicas() {
    let mut harness = create_checkpointed();
    harness.get_disk_mut().fail_next_writes(10);
    harness.write(FIRST, 0..1, 2);
    harness.sync();
    assert_damage(harness, &[FIRST, SECOND]);
}

/// Only the loss of the last batch goes unreported, and then the position shows it.
#[test]
fn random_bit_rot_never_gives_wrong_data() {
    let mut defect_count = 0;
    for seed in 0..300 {
        let mut harness = create_checkpointed();
        harness.write(FIRST, 2..40, 2);
        harness.write(FIRST, 1..3, 3);
        harness.write(SECOND, 9..10, 4);
        let position = harness.get_durable_position();
        let mut harness = harness.restart(|disk| {
            // Advance the disk's generator to get a different defect for each seed.
            (0..seed).for_each(|_| _ = disk.generate_salt());
            disk.corrupt_random_bit(|_| true).unwrap();
        });
        if harness.get_durable_position() < position {
            continue;
        }
        for block in 0..40 {
            let version = [1, 3, 3].get(block as usize).copied().unwrap_or(2);
            if harness.run_query(FIRST, Query::Blocks(block..block + 1)).is_err() {
                assert!(harness.damaged.contains(&FIRST));
                defect_count += 1;
                break;
            }
            let run = harness.read(FIRST, block..block + 1).remove(0);
            assert_eq!(run.version, version);
            if run.content == BlockContent::Corrupt {
                defect_count += 1;
            } else {
                harness.assert_data(FIRST, block..block + 1, version);
            }
        }
    }
    assert!(defect_count > 50, "only {defect_count} defects were hit");
}

#[test]
fn failed_write_beside_an_unreadable_tail_entry_leaves_the_checkpoint_readable() {
    let mut harness = create_with_unreadable_tail_entry();
    // The first write of this entry's batch is the one that bypasses the WAL.
    harness.append_entry(FIRST, build_entry(3, build_write(1024..1088, 3))).unwrap();
    harness.get_disk_mut().fail_next_writes(1);
    harness.sync();
    harness.checkpoint();
    assert_damage(harness.restart(|_| {}), &[FIRST]);
}
