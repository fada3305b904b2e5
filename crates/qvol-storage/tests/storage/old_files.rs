//! A sparse file that is old, truncated or missing is noticed at a start, and a bad page of a table when
//! it is read. Neither makes the import store older data.

use qvol_core::{
    BLOCK_BYTES, BlockContent, Query, ReplicaId, Storage, StorageError, compute_checksum,
};
use qvol_storage::{FileId, SectorDefect, Side, SimulatedDisk};
use rangemap::RangeSet;

use crate::{
    harness::{FIRST, Harness, RECOVERY_INDEX},
    sparse_samples::{Driver, Sample, verify_runs},
};

const TABLE: FileId = FileId::Table(FIRST);
const SECTOR_BYTES: usize = 512;
/// Offsets in a sector of a table.
const WRITE_COUNT_OFFSET: usize = 492;
const WRITE_BACK_OFFSET: usize = 496;

/// Sets a counter to 0 in each of `sectors` of the table, as in a version of them that is still valid.
fn reset_counters(disk: &mut SimulatedDisk, sectors: std::ops::Range<usize>, offset: usize) {
    let mut table = disk.read_file(TABLE);
    for sector in table.chunks_mut(SECTOR_BYTES).take(sectors.end).skip(sectors.start) {
        sector[offset..][..4].fill(0);
        let checksum = compute_checksum(&sector[..SECTOR_BYTES - 4]);
        sector[SECTOR_BYTES - 4..].copy_from_slice(&checksum.to_le_bytes());
    }
    disk.overwrite_bytes(TABLE, 0, &table);
}

/// Asserts that exactly `expected` are damaged, also after a restart.
#[track_caller]
fn assert_damage(harness: Harness, expected: &[ReplicaId]) -> Harness {
    assert_eq!(harness.damaged, expected);
    let harness = harness.restart(|_| {});
    assert_eq!(harness.damaged, expected);
    harness
}

/// Salvages and imports [`FIRST`]. Asserts that each block is current or corrupt, and returns the latter.
fn salvage_replica(mut harness: Harness, sample: &Sample) -> RangeSet<u64> {
    harness.clear_damage(FIRST, RECOVERY_INDEX);
    harness.damaged.clear();
    harness.import_all();
    harness.end_salvage(FIRST);
    harness.sync();
    let mut harness = harness.restart(|_| {});
    let runs = harness.scan_all(FIRST, &RangeSet::new());
    let (corrupt, intact): (Vec<_>, _) = runs.into_iter().partition(|run| run.is_corrupt());
    let corrupt_blocks = RangeSet::from_iter(corrupt.iter().map(|run| run.get_blocks()));
    let mut expected = sample.versions[&FIRST].clone();
    corrupt_blocks.iter().for_each(|blocks| expected.remove(blocks.clone()));
    assert_eq!(verify_runs(&intact), expected);
    assert_eq!(harness.damaged, []);
    corrupt_blocks
}

#[test]
fn missing_or_truncated_file_damages_that_replica() {
    let original = Sample::load(0);
    for file in FileId::list_replica_files(FIRST) {
        for length in [None, Some(8192)] {
            let mut sample = original.clone();
            match length {
                None => sample.disk.remove_file(file),
                Some(length) => sample.disk.truncate_file(file, length),
            }
            let harness = assert_damage(sample.open(), &[FIRST]);
            assert!(!salvage_replica(harness, &sample).is_empty());
        }
    }
}

#[test]
fn block_of_a_file_that_vanishes_after_the_start_is_unreadable_until_it_returns() {
    let sample = Sample::load(0);
    let (mut harness, (block, file)) = (sample.open(), sample.find_sparse_block(512));
    harness.checkpoint();
    let content = harness.get_disk().read_file(file);
    harness.get_disk_mut().remove_file(file);
    // The import stops at an unreadable block, and would store a corrupt one for good.
    assert_eq!(harness.read(FIRST, block..block + 1)[0].content, BlockContent::Unreadable);
    harness.get_disk_mut().overwrite_bytes(file, 0, &content);
    harness.import_all();
    harness.assert_versions(&sample.versions);
}

#[test]
fn older_copy_of_a_table_damages_that_replica() {
    let mut sample = Sample::load(0);
    reset_counters(&mut sample.disk, 0..usize::MAX, WRITE_BACK_OFFSET);
    assert_damage(sample.open(), &[FIRST]);
}

#[test]
fn bad_table_sector_damages_its_replica_when_it_is_read_and_costs_only_its_blocks() {
    let original = Sample::load(0);
    let (block, _) = original.find_sparse_block(512);
    let sector = block as usize / 32;
    // `None` is a lost write. Its blocks are corrupt although they match their checksums.
    for defect in SectorDefect::ALL.map(Some).into_iter().chain([None]) {
        let mut sample = original.clone();
        match defect {
            Some(it) => sample.disk.damage_sector(TABLE, (sector * SECTOR_BYTES) as u64, it),
            None => reset_counters(&mut sample.disk, sector..sector + 1, WRITE_COUNT_OFFSET),
        }
        let mut harness = sample.open();
        assert_eq!(harness.damaged, []);
        let result = harness.run_query(FIRST, Query::Blocks(block..block + 1));
        assert_eq!(result, Err(StorageError::Unavailable), "{defect:?}");
        harness.sync();
        let mut harness = assert_damage(harness, &[FIRST]);
        if defect == Some(SectorDefect::Unreadable) {
            // The page may become readable again, so it is kept.
            harness.clear_damage(FIRST, RECOVERY_INDEX);
            let mut driver = Driver::default();
            for _ in 0..2000 {
                driver.advance(&mut harness);
                harness.run_step();
            }
            assert!(harness.get_import_progress(FIRST).unwrap().blocks.contains(&block));
            continue;
        }
        let corrupt_blocks = salvage_replica(harness, &sample);
        assert!(corrupt_blocks.contains(&block), "{defect:?}");
        assert!(corrupt_blocks.into_iter().flatten().all(|it| it / 32 == block / 32));
    }
}

#[test]
fn lost_map_page_does_not_expose_the_older_block_in_the_sparse_file() {
    let sample = Sample::load(0);
    let (mut harness, (block, _)) = (sample.open(), sample.find_sparse_block(512));
    harness.write(FIRST, block..block + 1, 1);
    harness.checkpoint();
    let (file, offset) = harness.locate_page(FIRST, block);
    let mut harness = harness.restart(|disk| disk.corrupt_byte(file, offset));
    _ = harness.run_query(FIRST, Query::Blocks(block..block + 1));
    assert_eq!(harness.damaged, [FIRST]);
    harness.clear_damage(FIRST, RECOVERY_INDEX);
    for _ in 0..2 {
        assert_eq!(harness.read(FIRST, block..block + 1)[0].content, BlockContent::Corrupt);
        harness.import_all();
    }
}

#[test]
fn damaged_payload_of_a_large_entry_in_the_tail_costs_only_its_block() {
    let mut sample = Sample::load(0);
    for side in Side::BOTH {
        sample.disk.corrupt_byte(FileId::Blocks(FIRST, side), 3100 * BLOCK_BYTES);
    }
    let mut harness = sample.open();
    harness.import_all();
    let mut harness = assert_damage(harness, &[]);
    assert!(!harness.get_tail(FIRST)[1].operation.is_well_formed());
    harness.commit_entries(FIRST, 1001);
    let run = harness.read(FIRST, 3100..3101).remove(0);
    assert_eq!((run.version, run.content), (1001, BlockContent::Corrupt));
    harness.assert_data(FIRST, 3101..3140, 1001);
}
