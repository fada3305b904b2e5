//! Damage to the files that only the mapped layout has.

use std::time::Duration;

use qvol_core::{
    BlockContent, Query, QueryResult, RecordKey, ReplicaId, Storage, StorageError, VolumeId,
};
use qvol_storage::{EngineOptions, FileId, MappedEngine, Request, SectorDefect, SimulatedDisk};
use rangemap::RangeSet;

use crate::{
    crash::run_seeds,
    damage::{assert_damage, create_checkpointed},
    filtered_disk::FilteredDisk,
    harness::{FIRST, Harness, RECOVERY_INDEX, SECOND, build_write, build_zero},
    io_errors::fail_if,
    mapped_space::{assert_clean, get_used_bytes, write_blocks},
};

const DATA: FileId = FileId::Data(0);
/// Their runs take several leaves.
const SCATTERED_COUNT: u64 = 600;

/// As [`create_checkpointed`]. The first replica also has every other block from 100 on, with seed 2.
fn create_with_two_levels() -> Harness {
    let mut harness = create_checkpointed();
    write_blocks(&mut harness, FIRST, (0..SCATTERED_COUNT).map(|index| 100 + 2 * index), 2);
    harness.checkpoint();
    assert_eq!(harness.locate_block(FIRST, 0).pages.len(), 2);
    harness
}

#[test]
fn checkpoints_without_the_format_and_space_files_open_as_mapped_with_damaged_replicas() {
    let backup = create_checkpointed().engine.into_disk();
    let mut disk = SimulatedDisk::new(2, <_>::default());
    disk.restore_files(&backup, |file| matches!(file, FileId::Checkpoint(_)));
    let harness = Harness::open(disk, EngineOptions::for_simulation());
    assert_damage(harness, &[FIRST, SECOND]);
}

#[test]
fn damaged_leaf_causes_doubt_never_reads_as_unwritten_and_spares_the_other_leaves() {
    let last_block = 100 + 2 * (SCATTERED_COUNT - 1);
    for defect in SectorDefect::ALL {
        let mut harness = create_with_two_levels();
        let (file, offset) = harness.locate_page(FIRST, last_block);
        let mut harness = harness.restart(|disk| disk.damage_sector(file, offset, defect));
        let blocks = last_block..last_block + 1;
        let result = harness.run_query(FIRST, Query::Blocks(blocks.clone()));
        assert_eq!(result, Err(StorageError::Unavailable));
        harness.sync();
        let mut harness = assert_damage(harness, &[FIRST]);
        harness.assert_data(FIRST, 0..4, 1);

        harness.clear_damage(FIRST, RECOVERY_INDEX);
        for _ in 0..2 {
            harness.write(FIRST, last_block - 2..last_block - 1, 3);
            harness = harness.restart(|_| {});
            let run = harness.read(FIRST, blocks.clone()).remove(0);
            assert_eq!((run.version, run.content), (1, BlockContent::Corrupt));
            harness.assert_data(FIRST, last_block - 2..last_block - 1, 3);
            // A resync of what is left must end where the writes ended.
            let (blocks, excluded_versions) = (last_block + 1..1 << 31, RangeSet::new());
            let query =
                Query::Changes { blocks, excluded_versions, max_bytes: 1 << 20, omits_data: false };
            let result = harness.run_query(FIRST, query);
            assert_eq!(result, Ok(QueryResult::Changes { runs: Vec::new(), next_block: 1 << 31 }));
            harness.checkpoint();
        }
        assert_damage(harness, &[]);
    }
}

#[test]
fn damaged_root_causes_doubt_at_the_start() {
    let mut harness = create_with_two_levels();
    let (file, offset) = harness.locate_block(FIRST, 0).pages[0];
    assert_damage(harness.restart(|disk| disk.corrupt_byte(file, offset + 40)), &[FIRST]);
}

#[test]
fn replica_with_a_damaged_root_is_recovered_whole() {
    for defect in SectorDefect::ALL {
        let mut harness = create_with_two_levels();
        let (file, offset) = harness.locate_block(FIRST, 0).pages[0];
        harness.write(FIRST, 5..6, 3);
        let mut harness = harness.restart(|disk| disk.damage_sector(file, offset, defect));
        assert_eq!(harness.damaged, [FIRST]);
        harness.clear_damage(FIRST, RECOVERY_INDEX);
        for _ in 0..2 {
            harness.assert_data(FIRST, 0..4, 1);
            harness.assert_data(FIRST, 5..6, 3);
            harness.assert_data(FIRST, 1000..1001, 2);
            harness.write(FIRST, 6..7, 3);
            harness.checkpoint();
            harness = harness.restart(|_| {});
        }
    }
}

#[test]
fn one_damaged_page_loses_no_tombstone() {
    let mut harness = create_checkpointed();
    (0..100)
        .for_each(|id| harness.put_record(RecordKey::Tombstone(VolumeId(id)), "tombstone".into()));
    harness.write(FIRST, 0..1, 2);
    harness.checkpoint();
    let data = harness.get_disk().read_file(DATA);
    assert!(data.windows(9).any(|bytes| bytes == b"tombstone"), "no tombstone is archived");
    for (page, offset) in data.chunks(4096).zip((0..).step_by(4096)) {
        if page != [0; 4096] {
            let mut disk = harness.get_disk().clone();
            disk.corrupt_byte(DATA, offset + 40);
            let records = Harness::open(disk, harness.options).list_records();
            assert!(records == harness.list_records(), "with damage at offset {offset}");
        }
    }
}

#[test]
fn older_content_of_a_page_causes_doubt() {
    let mut harness = create_with_two_levels();
    let (_, old_offset) = harness.locate_page(FIRST, 0);
    let old_page = harness.get_disk().read_file(DATA)[old_offset as usize..][..4096].to_vec();
    harness.write(FIRST, 5..6, 3);
    harness.checkpoint();
    let (file, offset) = harness.locate_page(FIRST, 0);
    let mut harness = harness.restart(|disk| disk.overwrite_bytes(file, offset, &old_page));
    assert_eq!(harness.run_query(FIRST, Query::Blocks(5..6)), Err(StorageError::Unavailable));
    assert_eq!(harness.damaged, [FIRST]);
}

#[test]
fn write_back_that_replaces_a_damaged_leaf_does_not_hide_the_damage_from_a_restart() {
    for step_count in 0..20 {
        let mut harness = create_with_two_levels();
        harness.write(FIRST, 5..6, 3);
        let (file, offset) = harness.locate_page(FIRST, 0);
        let mut disk = harness.engine.into_disk();
        disk.corrupt_byte(file, offset + 40);
        // The WAL never gets its record of the damage.
        let filter = |request: &Request| {
            fail_if(matches!(request, Request::Write { file: FileId::Wal, .. }))
        };
        let mut filtered = Harness::open(FilteredDisk::new(&mut disk, filter), harness.options);
        (0..step_count).for_each(|_| filtered.run_step());
        drop(filtered);
        disk.lose_power();
        let mut harness = Harness::open(disk, harness.options);
        // The start reports the damage if a checkpoint has recorded it, and otherwise this read does.
        _ = harness.run_query(FIRST, Query::Blocks(0..1));
        assert_eq!(harness.damaged, [FIRST]);
    }
}

#[test]
fn missing_or_truncated_data_file_damages_all_replicas_but_no_later_one() {
    let defects: [fn(&mut SimulatedDisk); 2] = [
        |disk| disk.remove_file(DATA),
        |disk| disk.truncate_file(DATA, disk.read_file(DATA).len() as u64 - 4096),
    ];
    for inject_defect in defects {
        assert_damage(create_with_two_levels().restart(inject_defect), &[FIRST, SECOND]);
    }
}

#[test]
fn older_copy_of_the_data_file_damages_the_replicas_that_changed() {
    let mut harness = create_with_two_levels();
    let backup = harness.get_disk().clone();
    harness.write(FIRST, 1..2, 3);
    harness.checkpoint();
    assert_damage(
        harness.restart(|disk| disk.restore_files(&backup, |file| file == DATA)),
        &[FIRST],
    );
}

#[test]
fn damaged_free_space_is_rebuilt_and_costs_no_replica() {
    for offset in (0..4).map(|page| page * 4096 + 3) {
        let mut harness =
            create_with_two_levels().restart(|disk| disk.corrupt_byte(FileId::Space, offset));
        // A group's page is read when it is needed, which can be after the start.
        harness.write(FIRST, 1..2, 3);
        harness.checkpoint();
        let mut harness = assert_damage(harness, &[]);
        harness.checkpoint();
        assert_clean(&mut harness);
    }
    let mut harness = create_with_two_levels().restart(|disk| disk.remove_file(FileId::Space));
    harness.checkpoint();
    assert_clean(&mut harness);
}

#[test]
fn blocks_below_a_lost_page_are_freed_after_its_deletion() {
    let mut harness = create_with_two_levels();
    let (file, offset) = harness.locate_block(FIRST, 0).pages[0];
    let mut harness = harness.restart(|disk| {
        (0..2).for_each(|copy| disk.corrupt_byte(file, offset + copy * 4096 + 40));
    });
    let old_bytes = get_used_bytes(&harness);
    harness.delete_replica(FIRST);
    harness.checkpoint();
    assert_clean(&mut harness);
    assert!(old_bytes - get_used_bytes(&harness) > SCATTERED_COUNT * 4096);
    assert_damage(harness.restart(|_| {}), &[]);
}

#[test]
fn loss_of_both_checkpoints_leaves_an_empty_disk() {
    let mut harness = create_with_two_levels()
        .restart(|disk| (0..2).for_each(|copy| disk.corrupt_byte(FileId::Checkpoint(copy), 40)));
    assert_eq!((harness.list_replicas(), harness.get_durable_position()), (Vec::new(), 0));
    assert_clean(&mut harness);
    harness.create_replica(FIRST).unwrap();
    assert_eq!(harness.read(FIRST, 0..4)[0].content, BlockContent::Zero);
}

#[test]
fn unreadable_leaf_stalls_other_replicas_for_under_2_s() {
    let mut harness = create_with_two_levels().restart(|_| {});
    let (file, offset) = harness.locate_page(FIRST, 0);
    harness.get_disk_mut().make_unreadable(file, offset);
    harness.write(FIRST, 0..1, 2);
    let start_time = harness.now;
    (0..300).for_each(|seed| harness.write(SECOND, 8..9, seed));
    assert!(harness.now - start_time < Duration::from_secs(2));
    assert_eq!(harness.damaged, [FIRST]);
}

#[test]
fn any_older_copy_of_some_files_is_noticed_or_loses_nothing() {
    const BLOCK_COUNT: u64 = 1024;
    run_seeds(100, |seed| {
        let (mut rng, options) = (fastrand::Rng::with_seed(seed), EngineOptions::for_simulation());
        let mut harness = Harness::open(SimulatedDisk::new(seed, <_>::default()), options);
        harness.create_replica(FIRST).unwrap();
        let (mut seeds, mut backup) = (vec![None; BLOCK_COUNT as usize], None);
        for round in 0..4 {
            for _ in 0..rng.u8(1..30) {
                let (start, seed) = (rng.u64(..BLOCK_COUNT - 16), rng.u64(..));
                let (blocks, is_write) = (start..start + rng.u64(1..16), rng.u8(..4) > 0);
                seeds[blocks.start as usize..blocks.end as usize].fill(is_write.then_some(seed));
                let operation =
                    if is_write { build_write(blocks, seed) } else { build_zero(blocks) };
                harness.apply(FIRST, operation).unwrap();
            }
            if round == seed % 4 {
                harness = harness.restart(|disk| backup = Some(disk.clone()));
            }
        }
        harness.checkpoint();
        let mask = rng.u8(1..8);
        let is_restored = |file| match file {
            FileId::Checkpoint(_) => mask & 1 != 0,
            FileId::Space => mask & 2 != 0,
            FileId::Data(_) => mask & 4 != 0,
            _ => false,
        };
        let mut harness = harness.restart(|disk| disk.restore_files(&backup.unwrap(), is_restored));
        // Whatever the old files say, a new replica keeps its data while the old one goes.
        harness.create_replica(ReplicaId(9)).unwrap();
        harness.write(ReplicaId(9), 0..64, 9);
        for (block, seed) in (0..).zip(seeds) {
            let result = harness.run_query(FIRST, Query::Blocks(block..block + 1));
            let Ok(QueryResult::Blocks(runs)) = result.as_ref() else { break };
            match seed {
                _ if !harness.damaged.is_empty() || runs[0].content == BlockContent::Corrupt => {}
                Some(seed) => harness.assert_data(FIRST, block..block + 1, seed),
                None => assert_eq!(runs[0].content, BlockContent::Zero),
            }
        }
        harness.delete_replica(FIRST);
        harness.checkpoint();
        (1..40).for_each(|index| harness.write(ReplicaId(9), index * 64..(index + 1) * 64, 9));
        harness.restart(|_| {}).assert_data(ReplicaId(9), 0..64, 9);
    });
}

#[test]
fn start_that_cannot_record_a_loss_succeeds_once_it_can() {
    let harness = create_with_two_levels();
    let options = harness.options;
    let harness = harness.restart(|disk| {
        disk.remove_file(DATA);
        disk.set_capacity(disk.get_used_bytes());
        assert!(
            MappedEngine::open(FilteredDisk::new(disk, |_: &Request| Ok(())), options).is_err()
        );
        disk.set_capacity(1 << 30);
    });
    assert_damage(harness, &[FIRST, SECOND]);
}
