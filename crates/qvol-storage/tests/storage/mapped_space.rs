//! What the mapped layout promises of space and I/O, in simulated time.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use fastrand::Rng;
use qvol_core::{
    BLOCK_BYTES, BlockContent, BlockRun, Extent, Operation, Query, QueryResult, RecordKey,
    ReplicaId, Storage, StorageError, VolumeId,
};
use qvol_storage::{DiskError, EngineOptions, FileId, Request};
use rangemap::RangeSet;

use crate::{
    crash::run_seeds,
    filtered_disk::FilteredDisk,
    harness::{FIRST, Harness, SECOND, build_data, build_entry, build_write, build_zero},
};

const MIB: u64 = 1 << 20;
/// Of a volume of 200 GB.
const VOLUME_BLOCKS: u64 = 200 << 18;

pub fn create_harness(wal_bytes: u64) -> Harness {
    Harness::create(EngineOptions { wal_bytes, ..EngineOptions::for_simulation() })
}

pub fn assert_clean(harness: &mut Harness) {
    let report = harness.check_space();
    assert!(report.is_clean(), "{report:?}");
}

pub fn get_used_bytes(harness: &Harness) -> u64 {
    let space = harness.get_space();
    space.capacity_bytes - space.free_bytes
}

/// Commits `operations` in batches.
pub fn apply_all(
    harness: &mut Harness,
    replica: ReplicaId,
    operations: impl IntoIterator<Item = Operation>,
) {
    for operation in operations {
        let index = harness.get_progress(replica).unwrap().commit_index + 1;
        harness.append_entry(replica, build_entry(index, operation)).unwrap();
        harness.commit_entries(replica, index);
        if index % 32 == 0 {
            harness.sync();
        }
    }
    harness.sync();
}

pub fn write_blocks(
    harness: &mut Harness,
    replica: ReplicaId,
    blocks: impl Iterator<Item = u64>,
    seed: u64,
) {
    apply_all(harness, replica, blocks.map(|block| build_write(block..block + 1, seed)));
}

fn write_mebibytes(harness: &mut Harness, replica: ReplicaId, count: u64, seed: u64) {
    for index in 0..4 * count {
        harness.run_until(|harness| harness.has_credit());
        harness.write(replica, index * 64..(index + 1) * 64, seed);
    }
}

/// Returns the bytes that `run` reads and writes.
fn measure_io(harness: &mut Harness, run: impl FnOnce(&mut Harness)) -> (u64, u64) {
    let get_totals = |harness: &Harness| {
        (harness.get_disk().get_read_bytes(), harness.get_disk().get_written_bytes())
    };
    let old = get_totals(harness);
    run(harness);
    let new = get_totals(harness);
    (new.0 - old.0, new.1 - old.1)
}

/// Returns the blocks of the first replica that are newer than `version`.
fn list_changes(harness: &mut Harness, version: u64) -> Vec<BlockRun> {
    let (mut all_runs, mut start) = (Vec::new(), 0);
    while start < VOLUME_BLOCKS {
        let excluded_versions = RangeSet::from_iter((version > 0).then_some(1..version + 1));
        let query = Query::Changes {
            blocks: start..VOLUME_BLOCKS,
            excluded_versions,
            max_bytes: 1 << 18,
            omits_data: false,
        };
        let Ok(QueryResult::Changes { runs, next_block }) = harness.run_query(FIRST, query) else {
            panic!()
        };
        all_runs.extend(runs);
        start = next_block;
    }
    all_runs
}

/// Writes to the first replica until the disk refuses. Returns how many blocks it took.
pub fn fill_disk(harness: &mut Harness) -> u64 {
    let mut end = 0;
    // Each checkpoint returns some of what was set aside for it.
    for block_count in [64, 64, 1, 1] {
        while harness.apply(FIRST, build_write(end..end + block_count, 1)).is_ok() {
            end += block_count;
        }
        harness.checkpoint();
    }
    end
}

#[test]
fn recovered_entries_leave_the_write_back_its_space() {
    let mut harness = create_harness(MIB);
    harness.get_disk_mut().set_capacity(48 * MIB);
    harness.run_for(Duration::from_secs(3));
    fill_disk(&mut harness);
    let mut append_recovered = |index| {
        let entry = build_entry(index, build_write(index * 4..(index + 1) * 4, 2));
        let result = harness.append_recovered_entry(SECOND, entry);
        harness.commit_entries(SECOND, index);
        harness.sync();
        harness.run_for(Duration::from_millis(100));
        result
    };
    let count = (1..200).take_while(|index| append_recovered(*index).is_ok()).count();
    assert!((8..199).contains(&count), "{count} entries were accepted");
    harness.delete_replica(FIRST);
    harness.checkpoint();
    assert!(harness.get_space().free_bytes > 32 * MIB);
    harness.assert_data(SECOND, 4..36, 2);
    assert_clean(&mut harness);
}

#[test]
fn large_writes_are_written_once_and_reuse_the_space_that_they_free() {
    let mut harness = create_harness(16 * MIB);
    let (_, written_bytes) = measure_io(&mut harness, |harness| {
        (0..6).for_each(|seed| write_mebibytes(harness, FIRST, 32, seed));
        harness.checkpoint();
    });
    assert!(written_bytes < 6 * 33 * MIB, "{written_bytes} bytes were written");
    assert!(harness.get_disk().get_used_bytes() < (24 + 32 + 32) * MIB);
    assert_eq!(harness.get_allocated_bytes(FIRST), 32 * MIB);
    assert_clean(&mut harness);
    harness.restart(|_| {}).assert_data(FIRST, 100..164, 5);
}

#[test]
fn small_overwrites_keep_sequential_data_sequential() {
    let mut harness = create_harness(MIB);
    harness.write(FIRST, 0..64, 1);
    // The first are in the generation of the large write.
    for step in [5, 3] {
        (0..2).for_each(|seed| write_blocks(&mut harness, FIRST, (0..64).step_by(step), seed));
        harness.checkpoint();
        harness.assert_data(FIRST, 0..64, 1);
    }
    let locate = |block| harness.locate_data(FIRST, block).1;
    let offsets: Vec<_> = (0..64).map(locate).collect();
    assert!(offsets.is_sorted_by(|left, right| left + BLOCK_BYTES == *right), "{offsets:?}");
}

#[test]
fn discard_of_200_gb_and_block_status_cost_only_their_metadata() {
    let mut harness = create_harness(16 * MIB);
    let empty_bytes = get_used_bytes(&harness);
    write_mebibytes(&mut harness, FIRST, 64, 1);
    harness.checkpoint();
    let mut harness = harness.restart(|_| {});
    let get_extents = |harness: &mut Harness| harness.run_query(FIRST, Query::Extents(0..16_000));
    let (read_bytes, _) = measure_io(&mut harness, |harness| {
        let extent = Extent { length: 16_000 * BLOCK_BYTES, is_zero: false };
        let Ok(QueryResult::Extents(extents)) = get_extents(harness) else { panic!() };
        assert!(extents.len() == 1 && !extents[0].is_zero && extents[0].length > extent.length / 2);
        assert_eq!(list_changes(harness, 256), []);
    });
    assert!(read_bytes <= BLOCK_BYTES, "{read_bytes} bytes were read");

    let (read_bytes, written_bytes) = measure_io(&mut harness, |harness| {
        harness.apply(FIRST, build_zero(0..VOLUME_BLOCKS)).unwrap();
        harness.checkpoint();
    });
    assert!(read_bytes < 128 << 10 && written_bytes < 64 << 10, "{read_bytes}, {written_bytes}");
    let (block_count, content) = (VOLUME_BLOCKS, BlockContent::Zero);
    assert_eq!(
        list_changes(&mut harness, 256),
        [BlockRun { first_block: 0, block_count, version: 257, content }]
    );
    assert_eq!(harness.read(FIRST, VOLUME_BLOCKS..VOLUME_BLOCKS + 1)[0].version, 0);
    assert!(get_used_bytes(&harness) < empty_bytes + MIB);
    assert_clean(&mut harness);
}

#[test]
fn resync_after_a_restart_reads_at_most_three_times_what_was_missed() {
    const STORED_COUNT: u64 = 40_000;
    let mut harness = create_harness(16 * MIB);
    let get_block = |index: u64| index * 7919 % STORED_COUNT * (VOLUME_BLOCKS / STORED_COUNT);
    write_blocks(&mut harness, FIRST, (0..STORED_COUNT).map(get_block), 1);
    for (missed_count, seed) in [(20, 2), (2000, 3)] {
        let version = harness.get_progress(FIRST).unwrap().commit_index;
        write_blocks(&mut harness, FIRST, (0..missed_count).map(get_block), seed);
        harness.checkpoint();
        harness = harness.restart(|_| {});
        let (read_bytes, _) = measure_io(&mut harness, |harness| {
            assert_eq!(list_changes(harness, version).len() as u64, missed_count);
        });
        assert!(read_bytes <= 3 * missed_count * BLOCK_BYTES, "{read_bytes} bytes were read");
    }
}

#[test]
fn checkpoint_of_one_write_does_not_grow_with_the_map() {
    let mut harness = create_harness(16 * MIB);
    write_blocks(&mut harness, FIRST, (0..40_000).map(|index| index * 1000), 1);
    harness.checkpoint();
    let (_, written_bytes) = measure_io(&mut harness, |harness| {
        harness.write(FIRST, 5000..5001, 2);
        harness.checkpoint();
    });
    assert!(written_bytes <= 16 * BLOCK_BYTES, "{written_bytes} bytes were written");
}

#[test]
fn checkpoint_does_not_grow_with_the_tombstones_and_crashes_keep_a_prefix_of_them() {
    let (mut harness, mut rng) = (create_harness(MIB), Rng::with_seed(1));
    let mut expected = BTreeMap::new();
    for round in 0..300u32 {
        for _ in 0..40 {
            let old_key = expected
                .range(RecordKey::Tombstone(VolumeId(rng.u64(..)))..)
                .next()
                .map(|(key, _)| *key);
            let key = old_key.filter(|_| rng.u8(..4) == 0);
            if let Some(key) = key.filter(|_| rng.bool()) {
                harness.delete_record(key);
                expected.remove(&key);
                continue;
            }
            let key = key.unwrap_or(RecordKey::Tombstone(VolumeId(rng.u64(..))));
            let value = Bytes::from(round.to_le_bytes().repeat(128));
            harness.put_record(key, value.clone());
            expected.insert(key, value);
        }
        for _ in 0..3 {
            harness.write(FIRST, 0..1, 1);
            harness.checkpoint();
        }
        if round % 10 == 0 {
            // This crashes the checkpoint of an earlier start at any point.
            expected.pop_first().into_iter().for_each(|(key, _)| harness.delete_record(key));
            harness.sync();
            harness = harness.restart(|_| {});
            (0..rng.u8(..12)).for_each(|_| harness.run_step());
            harness = harness.restart(|_| {});
            assert!(harness.list_records().into_iter().eq(expected.clone()));
            assert_clean(&mut harness);
        }
    }
    assert!(expected.len() > 7000);
    let (_, written_bytes) = measure_io(&mut harness, |harness| {
        harness.write(FIRST, 0..1, 1);
        harness.checkpoint();
    });
    assert!(written_bytes < 128 << 10, "{written_bytes} bytes were written");
}

#[test]
fn deleted_tombstones_leave_the_checkpoint_and_the_buckets_at_once() {
    let (mut harness, mut rng) = (create_harness(MIB), Rng::with_seed(1));
    let mut draw_key = || RecordKey::Tombstone(VolumeId(rng.u64(..)));
    let run_checkpoint = |harness: &mut _| {
        let write_and_checkpoint = |harness: &mut Harness| {
            harness.write(FIRST, 0..1, 1);
            harness.checkpoint();
        };
        measure_io(harness, write_and_checkpoint).1
    };
    let keys = Vec::from_iter((0..20_000).map(|_| draw_key()));
    for keys in keys.chunks(200) {
        keys.iter().for_each(|key| harness.put_record(*key, "tombstone".into()));
        run_checkpoint(&mut harness);
    }
    harness = harness.restart(|_| {});
    keys.into_iter().for_each(|key| harness.delete_record(key));
    run_checkpoint(&mut harness);
    // These never reach a bucket.
    for key in (0..5000).map(|_| draw_key()) {
        harness.put_record(key, "tombstone".into());
        harness.delete_record(key);
    }
    let written_bytes = run_checkpoint(&mut harness);
    assert!(written_bytes < 512 << 10, "{written_bytes} bytes were written");
    let written_bytes = run_checkpoint(&mut harness);
    assert!(written_bytes <= 16 * BLOCK_BYTES, "{written_bytes} bytes were written");
    harness = harness.restart(|_| {});
    assert_eq!(harness.list_records(), []);
    assert_clean(&mut harness);
}

#[test]
fn full_disk_overwrites_discards_votes_and_deletes() {
    let mut harness = create_harness(MIB);
    write_mebibytes(&mut harness, SECOND, 4, 1);
    harness.get_disk_mut().set_capacity(32 * MIB);
    harness.run_for(Duration::from_secs(3));
    let block_count = fill_disk(&mut harness);
    assert!(block_count * BLOCK_BYTES > 24 * MIB, "only {block_count} blocks fit");
    // Another program takes the rest of the file system.
    harness.get_disk_mut().set_capacity(0);
    let mut harness = harness.restart(|_| {});
    let mut rng = Rng::with_seed(1);
    for seed in 0..1500 {
        let start = rng.u64(..block_count - 64);
        let blocks = start..start + [1, 1, 64][seed as usize % 3];
        // As a shard does, because the map may have to be read first.
        let data = build_data(blocks.clone(), seed);
        while !harness.stage_data(FIRST, start, &data) {
            harness.run_step();
        }
        harness.write(FIRST, blocks.clone(), seed);
        harness.put_record(RecordKey::Replica(FIRST), vec![seed as u8; 1000].into());
        harness.assert_data(FIRST, blocks, seed);
    }
    let new_blocks = block_count..block_count + 64;
    let result = harness.apply(FIRST, build_write(new_blocks.clone(), 1));
    assert_eq!((result, harness.get_space().is_full), (Err(StorageError::NoSpace), true));

    harness.apply(FIRST, build_zero(0..256)).unwrap();
    harness.checkpoint();
    harness.write(FIRST, new_blocks, 1);
    harness.delete_replica(SECOND);
    harness.run_until(|harness| !harness.get_space().is_full);
    harness.checkpoint();
    assert_clean(&mut harness);
    assert_eq!(harness.damaged, []);
}

#[test]
fn discards_of_unwritten_ranges_do_not_stop_a_full_disk() {
    let mut harness = create_harness(MIB);
    harness.get_disk_mut().set_capacity(64 * MIB);
    harness.run_for(Duration::from_secs(3));
    fill_disk(&mut harness);
    let build_discard = |index: u64| build_zero(index * 256..index * 256 + 128);
    let accepted_count = (0..200_000)
        .take_while(|&index| harness.apply(SECOND, build_discard(index)).is_ok())
        .count();
    // Such discards may take 1/128 of the disk, and a run takes 48 bytes of a half-full leaf.
    assert!((8000..200_000).contains(&accepted_count), "{accepted_count} discards were accepted");
    while !harness.stage_data(FIRST, 2000, &build_data(2000..2001, 2)) {
        harness.run_step();
    }
    harness.write(FIRST, 2000..2001, 2);
    while let Err(error) = harness.apply(FIRST, build_zero(0..1024)) {
        assert_eq!(error, StorageError::Busy);
        harness.run_step();
    }
    harness.run_until(|harness| !harness.get_space().is_full);
    assert_eq!(harness.damaged, []);
}

#[test]
fn discard_of_a_hole_fits_after_another_program_fills_the_file_system() {
    let mut harness = create_harness(MIB);
    for index in 0..2560 {
        harness.run_until(Harness::has_credit);
        harness.write(FIRST, index * 64..(index + 1) * 64, 1);
    }
    harness.checkpoint();
    harness.get_disk_mut().set_capacity(0);
    harness.run_for(Duration::from_secs(3));
    assert!(harness.get_space().free_bytes > 0, "the reserve of the maps is not allocated");
    assert_eq!(harness.apply(SECOND, build_zero(0..256)), Ok(()));
}

#[test]
fn checkpoint_with_long_tails_takes_the_space_of_spare_regions() {
    let options = EngineOptions { min_extent_blocks: u64::MAX, ..EngineOptions::for_simulation() };
    let mut harness = Harness::create(options);
    harness.get_disk_mut().set_capacity(48 * MIB);
    harness.run_for(Duration::from_secs(3));
    let block_count = fill_disk(&mut harness);
    harness.apply(FIRST, build_zero(0..block_count)).unwrap();
    harness.checkpoint();
    let tail = Vec::from_iter((1..=8).map(|index| build_entry(index, build_write(0..64, index))));
    tail.iter().for_each(|entry| harness.append_entry(SECOND, entry.clone()).unwrap());
    harness.request_sync();
    harness.run_for(Duration::from_secs(5));
    assert_eq!(harness.get_backlog_bytes(), 0);
    assert_eq!(harness.restart(|_| {}).get_tail(SECOND), tail);
}

#[test]
fn checkpoint_with_long_tails_fits_after_another_program_fills_the_file_system() {
    assert_eq!(measure_backlog_on_filled_file_system(true), 0, "the checkpoint waits for space");
}

/// Without waiting for credit, the tails outgrow all of the files. See `journal/spilled-tails.md`.
#[test]
fn checkpoint_whose_tails_find_no_space_waits_and_loses_nothing() {
    assert!(measure_backlog_on_filled_file_system(false) > 0);
}

/// Also checks that the tails are whole once there is space.
fn measure_backlog_on_filled_file_system(waits_for_credit: bool) -> u64 {
    let options = EngineOptions { min_extent_blocks: u64::MAX, ..EngineOptions::for_simulation() };
    let mut harness = Harness::create(options);
    harness.write(FIRST, 0..1, 1);
    harness.checkpoint();
    // 3 MiB for each of them, which is within a replica's limit.
    for replica in (10..14).map(qvol_core::ReplicaId) {
        harness.create_replica(replica).unwrap();
        for index in 1..=12 {
            if waits_for_credit {
                harness.request_sync();
                harness.run_until(Harness::has_credit);
            }
            harness.append_entry(replica, build_entry(index, build_write(0..64, index))).unwrap();
        }
    }
    let used_bytes = harness.get_disk().get_used_bytes();
    harness.get_disk_mut().set_capacity(used_bytes);
    harness.request_sync();
    harness.run_for(Duration::from_secs(30));
    let backlog_bytes = harness.get_backlog_bytes();
    // The wait, if any, ends with the shortage and loses nothing.
    harness.get_disk_mut().set_capacity(used_bytes + 64 * MIB);
    harness.checkpoint();
    let harness = harness.restart(|_| {});
    let tail = Vec::from_iter((1..=12).map(|index| build_entry(index, build_write(0..64, index))));
    assert!((10..14).all(|id| harness.get_tail(ReplicaId(id)) == tail));
    backlog_bytes
}

#[test]
fn start_on_a_full_file_system_writes_back_a_long_wal() {
    let (wal_bytes, min_extent_blocks) = (32 * MIB, u64::MAX);
    let options = EngineOptions { wal_bytes, min_extent_blocks, ..EngineOptions::for_simulation() };
    let mut disk = Harness::create(options).engine.into_disk();
    let block_checkpoints = |request: &Request| match request {
        Request::Sync { file: FileId::Data(_) } => Err(DiskError::Exhausted("injected".into())),
        _ => Ok(()),
    };
    let is_open = std::cell::Cell::new(false);
    let filter =
        |request: &Request| if is_open.get() { block_checkpoints(request) } else { Ok(()) };
    let mut harness = Harness::open(FilteredDisk::new(&mut disk, filter), options);
    is_open.set(true);
    (1..=112).for_each(|index| harness.write(FIRST, index * 64..(index + 1) * 64, 1));
    drop(harness);
    disk.lose_power();
    disk.set_capacity(disk.get_used_bytes());
    let mut harness = Harness::open(disk, options);
    harness.run_for(Duration::from_secs(10));
    assert_eq!(harness.get_backlog_bytes(), 0);
    harness.assert_data(FIRST, 112 * 64..113 * 64, 1);
}

#[test]
fn space_of_deleted_volumes_is_reused_and_shows_none_of_their_data() {
    let mut harness = create_harness(4 * MIB);
    harness.get_disk_mut().set_capacity(64 * MIB);
    for replica in (10..70).map(ReplicaId) {
        harness.create_replica(replica).unwrap();
        harness.write(replica, 7..8, replica.0);
        assert!(harness.read(replica, 0..7).iter().all(|run| run.content == BlockContent::Zero));
        write_mebibytes(&mut harness, replica, 8, replica.0);
        write_blocks(&mut harness, replica, (1..100).map(|index| index << 17), replica.0);
        harness.delete_replica(replica);
        if replica.0 % 7 == 0 {
            harness.sync();
            harness = harness.restart(|_| {});
        }
    }
    harness.checkpoint();
    assert_eq!(harness.check_space(), <_>::default());
}

#[test]
fn space_that_stays_unused_returns_to_the_file_system_also_across_a_crash() {
    for crash_seconds in [30, 121, 125] {
        let mut harness = create_harness(MIB);
        let empty_bytes = harness.get_disk().get_used_bytes();
        write_mebibytes(&mut harness, FIRST, 200, 1);
        harness.write(SECOND, 0..64, 1);
        harness.delete_replica(FIRST);
        harness.run_for(Duration::from_secs(30));
        assert!(harness.get_disk().get_used_bytes() > 200 * MIB);
        harness.run_for(Duration::from_secs(crash_seconds - 30));
        let mut harness = harness.restart(|_| {});
        harness.run_for(Duration::from_secs(130));
        assert!(harness.get_disk().get_used_bytes() < empty_bytes + 8 * MIB);
        write_mebibytes(&mut harness, SECOND, 20, 2);
        harness.restart(|_| {}).assert_data(SECOND, 0..64, 2);
    }
}

/// The other tests' maps have two levels at most, and their data is in one group.
#[test]
fn deep_maps_in_many_groups_survive_crashes() {
    const BLOCK_COUNT: u64 = 1 << 17;
    run_seeds(4, |seed| {
        let (mut rng, mut harness) = (Rng::with_seed(seed), create_harness(16 * MIB));
        let mut expected = BTreeMap::new();
        for round in 0..8 {
            let mut operations = Vec::new();
            for _ in 0..6000 {
                let (start, seed) = (rng.u64(..BLOCK_COUNT), rng.u64(..));
                let (count, is_write) = match rng.u32(..6000) {
                    0 => (rng.u64(1..BLOCK_COUNT / 2), false),
                    1..600 => (rng.u64(1..8), false),
                    600..750 => (rng.u64(8..=64), true),
                    _ => (1, true),
                };
                let blocks = start..start + count;
                expected.extract_if(blocks.clone(), |_, _| true).for_each(drop);
                expected.extend(blocks.clone().filter(|_| is_write).map(|block| (block, seed)));
                operations.push(if is_write {
                    build_write(blocks, seed)
                } else {
                    build_zero(blocks)
                });
            }
            apply_all(&mut harness, FIRST, operations);
            if round % 3 == 0 {
                harness.apply(SECOND, build_zero(0..VOLUME_BLOCKS)).unwrap();
            }
            write_mebibytes(&mut harness, SECOND, rng.u64(..100), round);
            (0..rng.u32(..50)).for_each(|_| harness.run_step());
            harness = harness.restart(|_| {});
            assert_clean(&mut harness);
        }
        let mut actual = BTreeMap::new();
        for run in list_changes(&mut harness, 0) {
            assert_ne!(run.content, BlockContent::Corrupt);
            let BlockContent::Data(data) = &run.content else { continue };
            let get_seed = |block: &[u8]| u64::from_le_bytes(block[..8].try_into().unwrap());
            actual.extend(run.get_blocks().zip(data.bytes.chunks(4096).map(get_seed)));
        }
        assert!(actual == expected);
        assert!(harness.check_space().page_count > 100);
    });
}

#[test]
fn sequential_reads_load_the_map_ahead() {
    let mut harness = create_harness(16 * MIB);
    write_blocks(&mut harness, FIRST, (0..6400).map(|index| index / 64 * 256 + index % 64), 1);
    harness.checkpoint();
    let mut harness = harness.restart(|_| {});
    let mut waiting_read_count = 0;
    for first_block in (0..100).flat_map(|index| [64, 128, 192].map(|offset| index * 256 + offset))
    {
        // These blocks are holes, so a read waits only for the map.
        let start_time = harness.now;
        harness.read(FIRST, first_block..first_block + 64);
        waiting_read_count += u32::from(harness.now > start_time);
        harness.run_for(Duration::from_millis(10));
    }
    assert!((1..=2).contains(&waiting_read_count), "{waiting_read_count} reads waited");
}

#[test]
fn two_thousand_replicas_work_and_a_wal_is_resized() {
    let mut harness = create_harness(MIB);
    let replicas: Vec<_> = (10..2010).map(ReplicaId).collect();
    for &replica in &replicas {
        harness.create_replica(replica).unwrap();
        harness.write(replica, 5..6, replica.0);
    }
    harness.checkpoint();
    harness.options.wal_bytes = 4 * MIB;
    let mut harness = harness.restart(|_| {});
    assert_eq!(harness.get_disk().read_file(qvol_storage::FileId::Wal).len() as u64, 4 * MIB);
    replicas.iter().for_each(|&replica| harness.assert_data(replica, 5..6, replica.0));
    assert_eq!(harness.check_space().referenced_block_count, 2 * 2000);
}
