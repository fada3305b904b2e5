//! A single file of a replica that is old, truncated or missing is noticed at start, and an old
//! page of its table when it is read.

use std::{cell::Cell, time::Duration};

use fastrand::Rng;
use qvol_core::{BlockContent, Query, Storage, StorageError};
use qvol_storage::{DiskError, EngineOptions, FileId, Request, Side, SimulatedDisk};

use crate::{
    crash::run_seeds,
    damage::{assert_damage, create_checkpointed},
    filtered_disk::FilteredDisk,
    harness::{FIRST, Harness, RECOVERY_INDEX},
};

const TABLE: FileId = FileId::Table(FIRST);
const BLOCKS: FileId = FileId::Blocks(FIRST, Side::A);

#[test]
fn missing_or_truncated_file_damages_that_replica() {
    for file in [TABLE, BLOCKS] {
        assert_damage(create_checkpointed().restart(|disk| disk.remove_file(file)), &[FIRST]);
        let mut harness = create_checkpointed();
        // The page that was written last is not the one that is cut off.
        for blocks in [1000..1001, 0..1] {
            harness.write(FIRST, blocks, 2);
            harness.checkpoint();
        }
        assert_damage(harness.restart(|disk| disk.truncate_file(file, 8192)), &[FIRST]);
    }
}

#[test]
fn truncated_file_of_a_large_write_that_is_not_written_back_damages_that_replica() {
    let mut harness = create_checkpointed();
    harness.write(FIRST, 1024..1088, 2);
    assert_damage(harness.restart(|disk| disk.truncate_file(BLOCKS, 1050 << 12)), &[FIRST]);
}

#[test]
fn older_copy_of_a_file_damages_that_replica_and_an_old_block_is_never_served() {
    for files in [&[TABLE][..], &[BLOCKS], &[TABLE, BLOCKS]] {
        let mut harness = create_checkpointed();
        let backup = harness.get_disk().clone();
        harness.write(FIRST, 1..2, 2);
        harness.checkpoint();
        let harness =
            harness.restart(|disk| disk.restore_files(&backup, |file| files.contains(&file)));
        let mut harness = assert_damage(harness, &[FIRST]);
        if files.len() == 1 {
            assert_eq!(harness.read(FIRST, 1..2)[0].content, BlockContent::Corrupt);
        }
    }
}

/// The device has lost `lost_write_count` write-backs of the table page that describes block 8.
fn create_with_outdated_page(earlier_write_count: u64, lost_write_count: u64) -> Harness {
    let mut harness = create_checkpointed();
    for _ in 0..earlier_write_count {
        harness.write(FIRST, 0..4, 1);
        harness.checkpoint();
    }
    let old_page = harness.get_disk().read_file(TABLE);
    for _ in 0..lost_write_count {
        harness.write(FIRST, 8..9, 2);
        // A start examines only the page that was written last.
        harness.write(FIRST, 1000..1001, 2);
        harness.checkpoint();
    }
    harness.restart(|disk| disk.overwrite_bytes(TABLE, 0, &old_page))
}

#[test]
fn outdated_table_page_damages_its_replica_when_it_is_read() {
    for earlier_write_count in 0..5 {
        for lost_write_count in [1, 2, 3, 4, 8, 255, 256] {
            let mut harness = create_with_outdated_page(earlier_write_count, lost_write_count);
            let result = harness.run_query(FIRST, Query::Blocks(8..9));
            assert_eq!(result, Err(StorageError::Unavailable), "{lost_write_count} lost writes");
            assert_eq!(harness.damaged, [FIRST]);
        }
    }
}

#[test]
fn table_page_of_a_write_back_without_a_checkpoint_does_not_pass_for_its_next_version() {
    let options = EngineOptions::for_simulation();
    // Page 0 is stored, and page 1 is new.
    for (block, restart_count) in [8, 300].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        let mut disk = create_checkpointed().engine.into_disk();
        let is_full = Cell::new(true);
        let filter = |request: &Request| match request {
            Request::Write { file: FileId::Checkpoint(_), .. } if is_full.get() => {
                Err(DiskError::NoSpace)
            }
            _ => Ok(()),
        };
        for offset in 0..restart_count {
            let mut harness = Harness::open(FilteredDisk::new(&mut disk, filter), options);
            harness.write(FIRST, block + offset..block + offset + 1, 2);
            harness.run_for(Duration::from_secs(5));
            drop(harness);
            disk.kill_process();
        }
        let mut harness = Harness::open(FilteredDisk::new(&mut disk, filter), options);
        if restart_count == 0 {
            harness.write(FIRST, block..block + 1, 2);
            harness.run_for(Duration::from_secs(5));
        }
        let old_pages = harness.get_disk().get_inner_disk().read_file(TABLE);
        harness.write(FIRST, block + 5..block + 6, 3);
        harness.write(FIRST, 1000..1001, 3);
        harness.run_for(Duration::from_secs(5));
        is_full.set(false);
        harness.checkpoint();
        drop(harness);
        disk.kill_process();
        disk.overwrite_bytes(TABLE, 0, &old_pages);
        let result =
            Harness::open(disk, options).run_query(FIRST, Query::Blocks(block + 5..block + 6));
        assert_eq!(
            result,
            Err(StorageError::Unavailable),
            "block {block}, {restart_count} restarts"
        );
    }
}

#[test]
fn outdated_table_page_can_be_salvaged_with_its_older_blocks() {
    let mut harness = create_with_outdated_page(0, 1);
    harness.run_query(FIRST, Query::Blocks(8..9)).unwrap_err();
    harness.clear_damage(FIRST, RECOVERY_INDEX);
    harness.assert_data(FIRST, 0..4, 1);
    harness.checkpoint();
    harness.end_salvage(FIRST);
    harness.sync();
    let mut harness = harness.restart(|_| {});
    harness.assert_data(FIRST, 0..4, 1);
    assert_eq!(harness.damaged, []);
}

#[test]
fn write_back_that_overwrites_the_evidence_before_a_crash_does_not_hide_the_damage() {
    for step_count in 0..20 {
        let mut harness = create_checkpointed();
        let backup = harness.get_disk().clone();
        harness.write(FIRST, 1..2, 2);
        harness.checkpoint();
        harness.write(FIRST, 2..3, 3);
        let mut harness = harness.restart(|disk| disk.restore_files(&backup, |file| file == TABLE));
        (0..step_count).for_each(|_| harness.run_step());
        assert_eq!(harness.restart(|_| {}).damaged, [FIRST]);
    }
}

#[test]
fn random_older_copy_of_a_file_is_noticed_or_loses_nothing() {
    const BLOCK_COUNT: u64 = 1024;
    run_seeds(100, |seed| {
        let mut rng = Rng::with_seed(seed);
        let disk = SimulatedDisk::new(seed, <_>::default());
        let mut harness = Harness::open(disk, EngineOptions::for_simulation());
        harness.create_replica(FIRST).unwrap();
        let (mut seeds, mut backup) = (vec![None; BLOCK_COUNT as usize], None);
        let backup_round = rng.u64(..4);
        for round in 0..4 {
            for _ in 0..rng.u8(1..30) {
                let (start, seed) = (rng.u64(..BLOCK_COUNT - 16), rng.u64(..));
                let blocks = start..start + rng.u64(1..16);
                seeds[blocks.start as usize..blocks.end as usize].fill(Some(seed));
                harness.write(FIRST, blocks, seed);
            }
            if round == backup_round {
                harness = harness.restart(|disk| backup = Some(disk.clone()));
            }
        }
        harness.checkpoint();
        let restored = rng.choice(FileId::list_replica_files(FIRST)).unwrap();
        let mut harness =
            harness.restart(|disk| disk.restore_files(&backup.unwrap(), |file| file == restored));
        for (block, seed) in (0..).zip(seeds) {
            if let Some(seed) = seed.filter(|_| harness.damaged.is_empty()) {
                harness.assert_data(FIRST, block..block + 1, seed);
            }
        }
    });
}
