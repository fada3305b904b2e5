//! Bit rot in the WAL, the checkpoints and the files of replicas.

use qvol_core::{
    BlockContent, BlockRun, Query, RecordKey, ReplicaId, Storage, StorageError, compute_checksum,
};
use qvol_storage::{
    Disk, EngineOptions, FileId, MappedEngine, OpenError, Request, SectorDefect, SimulatedDisk,
};

use crate::{
    filtered_disk::FilteredDisk,
    harness::{FIRST, Harness, RECOVERY_INDEX, SECOND, build_data, build_entry, build_write},
};

const PAGE_BYTES: u64 = 4096;

/// Both replicas have blocks 0..4 with seed 1 in their files.
pub fn create_checkpointed() -> Harness {
    let mut harness = Harness::create(EngineOptions::for_simulation());
    harness.write(FIRST, 0..4, 1);
    harness.write(SECOND, 0..4, 1);
    harness.checkpoint();
    harness
}

/// The first replica's tail holds entry 2, of blocks 0..64, whose first block is corrupt.
pub fn create_with_unreadable_tail_entry() -> Harness {
    let mut harness = create_checkpointed();
    harness.append_entry(FIRST, build_entry(2, build_write(0..64, 2))).unwrap();
    harness.sync();
    let (file, offset) = harness.locate_data(FIRST, 0);
    let mut harness = harness.restart(|disk| disk.corrupt_byte(file, offset));
    harness.checkpoint();
    harness
}

/// Flips a bit at `offset` in the frame that has `later_count` frames after it.
pub fn corrupt_frame(disk: &mut SimulatedDisk, later_count: usize, offset: u64) {
    let frame_offset = disk.list_wal_writes().iter().nth_back(later_count).unwrap().start;
    disk.corrupt_byte(FileId::Wal, frame_offset + offset);
}

/// Asserts that exactly `expected` are damaged, now and after restarts, and that the others and a
/// new replica work.
pub fn assert_damage(mut harness: Harness, expected: &[ReplicaId]) -> Harness {
    for new_replica in [10, 11, 12].map(ReplicaId) {
        assert_eq!(harness.damaged, expected);
        for &replica in expected {
            let result = harness.run_query(replica, Query::Extents(0..1));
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
fn lost_metadata_of_the_last_batch_damages_all_replicas() {
    let mut harness = create_checkpointed();
    harness.write(FIRST, 0..4, 2);
    let position = harness.get_durable_position();
    let harness = harness.restart(|disk| corrupt_frame(disk, 0, 30));
    assert!(harness.get_durable_position() >= position);
    assert!(!harness.has_mutation_gap(FIRST));
    assert_damage(harness, &[FIRST, SECOND]);
}

#[test]
fn lost_metadata_of_an_earlier_batch_damages_only_its_replicas() {
    let mut harness = create_checkpointed();
    harness.write(FIRST, 0..4, 2);
    harness.write(SECOND, 8..9, 2);
    let position = harness.get_durable_position();
    let mut harness = harness.restart(|disk| corrupt_frame(disk, 1, 30));
    assert_eq!(harness.get_durable_position(), position);
    harness.assert_data(SECOND, 8..9, 2);
    assert!(harness.has_mutation_gap(FIRST) && !harness.has_mutation_gap(SECOND));
    // The start's checkpoint hides the lost batch from the next start.
    let harness = harness.restart(|_| {});
    assert!(harness.has_mutation_gap(FIRST));
    assert!(assert_damage(harness, &[FIRST]).has_mutation_gap(FIRST));
}

#[test]
fn bad_data_in_a_batch_makes_only_that_block_corrupt() {
    for later_count in 0..2 {
        let mut harness = create_checkpointed();
        harness.write(FIRST, 0..4, 2);
        (0..later_count).for_each(|_| harness.write(SECOND, 8..9, 2));
        let mut harness = harness.restart(|disk| corrupt_frame(disk, later_count, PAGE_BYTES));
        for _ in 0..2 {
            let run = &harness.read(FIRST, 0..1)[0];
            assert_eq!((run.version, &run.content), (2, &BlockContent::Corrupt));
            harness.assert_data(FIRST, 1..4, 2);
            harness = assert_damage(harness, &[]);
        }
    }
}

#[test]
fn tail_entry_with_bad_data_in_the_wal_or_in_both_checkpoints_stays_unreadable() {
    for is_checkpointed in [false, true] {
        let mut harness = create_checkpointed();
        harness.append_entry(FIRST, build_entry(2, build_write(0..4, 2))).unwrap();
        harness.sync();
        if is_checkpointed {
            harness.checkpoint();
        }
        let harness = harness.restart(|disk| match is_checkpointed {
            true => (0..2).for_each(|copy| disk.corrupt_byte(FileId::Checkpoint(copy), PAGE_BYTES)),
            false => corrupt_frame(disk, 0, PAGE_BYTES),
        });
        let mut harness = assert_damage(harness, &[]);
        let tail = harness.get_tail(FIRST);
        assert!(tail.len() == 1 && tail[0].index == 2 && !tail[0].operation.is_well_formed());
        harness.commit_entries(FIRST, 2);
        assert_eq!(harness.read(FIRST, 0..1)[0].content, BlockContent::Corrupt);
        harness.assert_data(FIRST, 1..4, 2);
    }
}

#[test]
fn commit_after_a_lost_batch_does_not_apply_the_entry_that_it_replaced() {
    let mut harness = create_checkpointed();
    for seed in [2, 3] {
        harness.append_entry(FIRST, build_entry(2, build_write(0..4, seed))).unwrap();
        harness.sync();
    }
    harness.commit_entries(FIRST, 2);
    harness.sync();
    let mut harness = assert_damage(harness.restart(|disk| corrupt_frame(disk, 1, 30)), &[FIRST]);
    harness.clear_damage(FIRST, RECOVERY_INDEX);
    harness.assert_data(FIRST, 0..4, 1);
}

#[test]
fn wal_that_is_older_than_the_checkpoint_damages_all_replicas() {
    for write_count in [1, 300] {
        let mut harness = create_checkpointed();
        (0..write_count).for_each(|_| harness.write(FIRST, 8..9, 2));
        let backup = harness.get_disk().clone();
        harness.write(FIRST, 8..9, 3);
        harness.checkpoint();
        harness.write(FIRST, 8..9, 4);
        let harness =
            harness.restart(|disk| disk.restore_files(&backup, |file| file == FileId::Wal));
        assert_damage(harness, &[FIRST, SECOND]);
    }
}

#[test]
fn damaged_free_space_of_the_wal_is_harmless_and_is_stamped_again() {
    for defect in SectorDefect::ALL {
        let harness = create_checkpointed();
        let offset = harness.get_disk().list_wal_writes().pop().unwrap().end + 2 * PAGE_BYTES;
        let mut harness = harness.restart(|disk| {
            let sectors = (offset..offset + PAGE_BYTES).step_by(512);
            sectors.for_each(|offset| disk.damage_sector(FileId::Wal, offset, defect));
        });
        harness.write(FIRST, 0..1, 2);
        assert_eq!(harness.get_disk().list_wal_writes().pop().unwrap().end, offset);
        assert_damage(harness.restart(|_| {}), &[]);
    }
}

#[test]
fn intact_frame_that_does_not_decode_stops_the_start_and_changes_nothing() {
    let mut harness = create_checkpointed();
    harness.commit_entries(FIRST, 2);
    harness.sync();
    // The last mutation ends with its variant and its index.
    let replace_variant = |frame: &mut Vec<u8>| {
        edit_metadata(frame, |metadata| *metadata.iter_mut().nth_back(1).unwrap() = 99)
    };
    let raise_version = |frame: &mut Vec<u8>| edit_metadata(frame, |metadata| metadata[8] += 1);
    for (file, edit) in [
        (FileId::Wal, &replace_variant as &dyn Fn(&mut Vec<u8>)),
        (FileId::Wal, &raise_version),
        (FileId::Checkpoint(1), &raise_version),
    ] {
        let mut disk = harness.get_disk().clone();
        if file == FileId::Wal {
            disk.edit_wal_batch(disk.list_wal_writes().pop().unwrap(), edit);
        } else {
            let mut frame = disk.read_file(file);
            edit(&mut frame);
            disk.overwrite_bytes(file, 0, &frame);
        }
        let reject_change = |request: &Request| {
            assert!(matches!(request, Request::Read { .. } | Request::Sync { .. }), "{request:?}");
            Ok(())
        };
        let result =
            MappedEngine::open(FilteredDisk::new(&mut disk, reject_change), harness.options);
        assert!(matches!(result, Err(OpenError::Undecodable { file: other, .. }) if other == file));
    }
}

/// Lets `edit` change the metadata of `frame`, and updates its checksum.
pub fn edit_metadata(frame: &mut [u8], edit: impl FnOnce(&mut [u8])) {
    let length = u32::from_le_bytes(frame[12..16].try_into().unwrap()) as usize;
    edit(&mut frame[..length]);
    let checksum = compute_checksum(&frame[4..length]);
    frame[..4].copy_from_slice(&checksum.to_le_bytes());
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
    let harness = create_checkpointed().restart(|disk| disk.remove_file(FileId::Wal));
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
fn bad_block_is_corrupt_at_its_version_until_it_is_repaired() {
    let mut harness = create_checkpointed();
    let (file, offset) = harness.locate_data(FIRST, 2);
    let mut harness = harness.restart(|disk| disk.corrupt_byte(file, offset));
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
            // Most of the WAL is filler.
            if seed % 2 == 0 {
                let batch = disk.list_wal_writes().into_iter().nth_back(seed % 3).unwrap();
                disk.corrupt_byte(
                    FileId::Wal,
                    batch.start + seed as u64 * 61 % (batch.end - batch.start),
                );
            } else {
                disk.corrupt_random_bit(|file| file != FileId::Wal).unwrap();
            }
        });
        assert!(harness.get_durable_position() >= position);
        for block in 0..40 {
            let version = [1, 3, 3].get(block as usize).copied().unwrap_or(2);
            let result = harness.run_query(FIRST, Query::Blocks(block..block + 1));
            if result.is_err() || harness.damaged.contains(&FIRST) {
                assert!(harness.damaged.contains(&FIRST));
                // It can be a source of repairs, so old data must have its old version.
                for run in harness.read(FIRST, 0..40) {
                    if matches!(run.content, BlockContent::Data(_)) {
                        harness.assert_data(FIRST, run.get_blocks(), run.version);
                    }
                    assert!(run.content != BlockContent::Zero || run.version == 0);
                }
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
fn scrub_finds_a_bad_page_although_it_is_cached() {
    let mut harness = create_checkpointed();
    harness.assert_data(FIRST, 0..4, 1);
    let (file, offset) = harness.locate_page(FIRST, 0);
    harness.get_disk_mut().corrupt_byte(file, offset);
    let query = Query::Changes {
        blocks: 0..4,
        excluded_versions: <_>::default(),
        max_bytes: 1 << 20,
        omits_data: false,
    };
    assert_eq!(harness.run_query(FIRST, query), Err(StorageError::Unavailable));
}
