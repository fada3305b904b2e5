//! Tears, read errors and lost writes are noticed although all blocks have a zero block's CRC32C.

use std::{cell::RefCell, ops::Range};

use qvol_core::{Entry, Operation, Storage, compute_checksum};
use qvol_storage::{EngineOptions, FileId, Request, SimulatedDisk};

use crate::{
    damage::{create_checkpointed, edit_metadata},
    files::{MAY_FORMAT, create_directory, open_harness},
    filtered_disk::FilteredDisk,
    harness::{
        COLLIDING_SEED, FIRST, Harness, TestDisk, build_data, build_entry, convert_to_legacy,
    },
    io_errors::fail_if,
};

/// Returns a write with CRC32Cs, as the data of earlier formats has. Each is that of a zero block.
fn build_legacy_write(blocks: Range<u64>, number: u64) -> Operation {
    let data = convert_to_legacy(build_data(blocks.clone(), COLLIDING_SEED + 3 * number));
    assert_eq!(compute_checksum(&data.bytes[..4096]), compute_checksum(&[0; 4096]));
    Operation::Write { first_block: blocks.start, data }
}

fn list_corrupt_blocks(harness: &mut Harness<impl TestDisk>, blocks: Range<u64>) -> Vec<u64> {
    let runs = harness.read(FIRST, blocks).into_iter();
    runs.filter(|run| run.is_corrupt()).flat_map(|run| run.get_blocks()).collect()
}

/// Returns a disk just before a checkpoint's first write, the files in the order of their writes,
/// the new frame, and the one entry of its tail. The old frame is shorter and has another entry.
fn create_disk_before_checkpoint() -> (SimulatedDisk, [FileId; 2], Vec<u8>, Entry) {
    let (mut harness, options) = (create_checkpointed(), EngineOptions::for_simulation());
    harness.append_entry(FIRST, build_entry(2, build_legacy_write(0..2, 2))).unwrap();
    harness.checkpoint();
    harness.commit_entries(FIRST, 2);
    let entry = build_entry(3, build_legacy_write(4..8, 3));
    harness.append_entry(FIRST, entry.clone()).unwrap();
    harness.sync();

    let (mut disk, first_write) = (harness.engine.into_disk(), RefCell::new(None));
    let filter = |request: &Request| {
        let Request::Write { file: FileId::Checkpoint(copy), buffers, .. } = request else {
            return Ok(());
        };
        first_write.replace(Some((*copy, buffers.concat())));
        fail_if(true)
    };
    Harness::open(FilteredDisk::new(&mut disk, filter), options)
        .run_until(|_| first_write.borrow().is_some());
    let (first_copy, frame) = first_write.take().unwrap();
    (disk, [first_copy, first_copy ^ 1].map(FileId::Checkpoint), frame, entry)
}

fn assert_entries(disk: &SimulatedDisk, tail_entry: &Entry) {
    let mut harness = Harness::open(disk.clone(), EngineOptions::for_simulation());
    assert!(harness.get_tail(FIRST).iter().eq([tail_entry]), "the tail has other data");
    harness.assert_data(FIRST, 0..2, COLLIDING_SEED + 6);
    assert_eq!(harness.damaged, []);
}

/// Checks the start after each page of both copies' writes, with and without the metadata's page.
fn check_torn_checkpoints(convert_frame: fn(&mut [u8])) {
    let (mut disk, files, mut frame, entry) = create_disk_before_checkpoint();
    let mut old_frame = disk.read_file(files[0]);
    [&mut frame, &mut old_frame].into_iter().for_each(|frame| convert_frame(frame));
    files.into_iter().for_each(|file| disk.overwrite_bytes(file, 0, &old_frame));
    for file in files {
        for length in (4096..=frame.len()).step_by(4096) {
            disk.overwrite_bytes(file, 0, &frame[..length]);
            for metadata in [&old_frame[..4096], &frame[..4096]] {
                disk.overwrite_bytes(file, 0, metadata);
                assert_entries(&disk, &entry);
            }
        }
    }
}

#[test]
fn stop_in_the_middle_of_a_checkpoint_loses_nothing() {
    check_torn_checkpoints(|_| {});
}

#[test]
fn stop_in_the_middle_of_the_last_checkpoint_before_an_upgrade_loses_nothing() {
    // Versions 2 and 3 lack the seventh varint of the header, the hash of the payloads.
    check_torn_checkpoints(|frame| {
        let ends = Vec::from_iter((24..).filter(|&index| frame[index] < 0x80).take(7));
        frame.copy_within(ends[6] + 1..4096, ends[5] + 1);
        let length = u32::from_le_bytes(frame[12..16].try_into().unwrap());
        frame[12..16].copy_from_slice(&(length - (ends[6] - ends[5]) as u32).to_le_bytes());
        edit_metadata(frame, |metadata| metadata[8] = 3);
    });
}

#[test]
fn unreadable_block_is_corrupt() {
    let mut harness = create_checkpointed();
    harness.apply(FIRST, build_legacy_write(0..4, 2)).unwrap();
    harness.checkpoint();
    let (file, offset) = harness.locate_data(FIRST, 2);
    harness.get_disk_mut().make_unreadable(file, offset);
    assert_eq!(list_corrupt_blocks(&mut harness, 0..4), [2]);
}

#[test]
fn block_cache_does_not_hide_a_repair_with_an_equal_version_and_checksum() {
    let mut harness = create_checkpointed();
    let version = harness.get_progress(FIRST).unwrap().commit_index + 1;
    for number in 1..3 {
        let run = build_entry(version, build_legacy_write(0..1, number)).into();
        harness.repair_blocks(FIRST, vec![run]).unwrap();
        harness.checkpoint();
        (0..2).for_each(|_| harness.assert_data(FIRST, 0..1, COLLIDING_SEED + 3 * number));
    }
}

#[test]
fn blocks_that_are_cut_off_a_real_file_are_corrupt() {
    let directory = create_directory();
    let mut harness = open_harness(directory.path(), MAY_FORMAT);
    harness.apply(FIRST, build_legacy_write(0..4, 1)).unwrap();
    harness.checkpoint();
    let (file, offset) = harness.locate_data(FIRST, 2);
    let subdirectory = if file.is_mapped() { qvol_storage::MAPPED_DIRECTORY } else { "" };
    let path = directory.path().join(subdirectory).join(file.to_string());
    std::fs::File::options().write(true).open(path).unwrap().set_len(offset).unwrap();
    assert_eq!(list_corrupt_blocks(&mut harness, 0..4), [2, 3]);
}

#[test]
fn unreadable_block_of_a_large_tail_entry_hides_its_data() {
    let mut harness = create_checkpointed();
    harness.append_entry(FIRST, build_entry(2, build_legacy_write(0..64, 2))).unwrap();
    harness.sync();
    let (file, offset) = harness.locate_data(FIRST, 5);
    let harness = harness.restart(|disk| disk.make_unreadable(file, offset));
    assert!(!harness.get_tail(FIRST)[0].operation.is_well_formed());
}

#[test]
fn blocks_in_unreadable_pages_of_the_wal_are_corrupt() {
    let mut harness = create_checkpointed();
    harness.apply(FIRST, build_legacy_write(0..6, 2)).unwrap();
    let start = harness.get_disk().list_wal_writes().pop().unwrap().start;
    let mut harness = harness.restart(|disk| {
        (1..5).for_each(|index| disk.make_unreadable(FileId::Wal, start + index * 4096));
    });
    assert_eq!(list_corrupt_blocks(&mut harness, 0..6), [0, 1, 2, 3, 4]);
}

#[test]
fn block_that_is_unreadable_in_both_checkpoints_stays_lost_after_they_are_rewritten() {
    let mut harness = create_checkpointed();
    harness.append_entry(FIRST, build_entry(2, build_legacy_write(0..4, 2))).unwrap();
    harness.checkpoint();
    let harness = harness.restart(|disk| {
        (0..2).for_each(|copy| disk.make_unreadable(FileId::Checkpoint(copy), 8192));
    });
    let mut harness = harness.restart(|_| {});
    harness.commit_entries(FIRST, 2);
    assert_eq!(list_corrupt_blocks(&mut harness, 0..4), [1]);
}

#[test]
fn new_block_whose_write_the_device_lost_is_corrupt() {
    for old_block in [build_data(1..2, COLLIDING_SEED).bytes, vec![0; 4096].into()] {
        let mut harness = create_checkpointed();
        harness.write(FIRST, 0..4, COLLIDING_SEED + 3);
        harness.checkpoint();
        let (file, offset) = harness.locate_data(FIRST, 1);
        let mut harness = harness.restart(|disk| disk.overwrite_bytes(file, offset, &old_block));
        assert_eq!(list_corrupt_blocks(&mut harness, 0..4), [1]);
    }
}

#[test]
fn legacy_block_with_a_renewed_checksum_is_corrupt_once_the_device_zeroes_it() {
    let mut harness = create_checkpointed();
    harness.apply(FIRST, build_legacy_write(0..4, 2)).unwrap();
    let renewed_run = harness.read(FIRST, 0..2)[0].renew_weak_checksums().unwrap();
    harness.repair_blocks(FIRST, vec![renewed_run.clone()]).unwrap();
    harness.checkpoint();
    assert_eq!(harness.read(FIRST, 0..4)[0], renewed_run);
    assert_eq!(renewed_run.renew_weak_checksums(), None);
    let (file, offset) = harness.locate_data(FIRST, 1);
    let mut harness = harness.restart(|disk| disk.overwrite_bytes(file, offset, &[0; 4096]));
    assert_eq!(list_corrupt_blocks(&mut harness, 0..4), [1]);
}

/// One disk cannot tell it from a block that the guest zeroed. `scrubs.zeroed_legacy_block` reads it.
#[test]
fn legacy_block_that_the_device_zeroes_before_a_scrub_is_unconfirmed() {
    let mut harness = create_checkpointed();
    harness.apply(FIRST, build_legacy_write(0..4, 2)).unwrap();
    harness.checkpoint();
    let (file, offset) = harness.locate_data(FIRST, 1);
    harness.get_disk_mut().overwrite_bytes(file, offset, &[0; 4096]);
    let run = harness.read(FIRST, 0..4).remove(0);
    let is_unconfirmed = |block: &u64| run.slice(*block..block + 1).is_unconfirmed();
    assert_eq!(Vec::from_iter((0..4).filter(is_unconfirmed)), [1]);
    assert_eq!(run.renew_weak_checksums(), None);
}
