//! Data and free space stay contiguous, or become so again.

use std::{
    ops::Range,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use fastrand::Rng;
use qvol_core::{
    BLOCK_BYTES, BlockContent, LIVE_CUT, Layers, LogIndex, Query, QueryResult, ReplicaId, Storage,
    StorageError,
};
use qvol_storage::{DeviceCosts, EngineOptions};
use rangemap::RangeSet;

use crate::{
    crash::run_seeds,
    harness::{FIRST, Harness, SECOND, build_data, build_entry, build_write, build_zero},
    mapped_space::{apply_all, assert_clean, create_harness, write_blocks},
};

const MIB: u64 = 1 << 20;
const BLOCK_COUNT: u64 = 1024;

/// Counts the requests of a read of `blocks`. It skips those that are only in memory.
fn count_extents(harness: &mut Harness, replica: ReplicaId, blocks: Range<u64>) -> usize {
    let offsets = Vec::from_iter(
        blocks.filter_map(|block| Some(harness.locate_block(replica, block).data.pop()?.1)),
    );
    offsets.chunk_by(|left, right| left + BLOCK_BYTES == *right).count()
}

/// Returns a harness whose checkpoint has every block at an address of its own.
fn create_scattered() -> Harness {
    let mut harness = create_harness(16 * MIB);
    for start in 0..2 {
        write_blocks(&mut harness, FIRST, (start..BLOCK_COUNT).step_by(2), 1);
        harness.checkpoint();
    }
    harness
}

fn wait_for_rewriting(harness: &mut Harness) {
    harness.run_until(|harness| !harness.has_fragments());
    harness.run_for(Duration::from_secs(5));
    assert_clean(harness);
}

#[test]
fn scattered_first_writes_become_contiguous_and_are_not_rewritten_again() {
    let mut harness = create_scattered();
    assert!(count_extents(&mut harness, FIRST, 0..BLOCK_COUNT) > 500);
    wait_for_rewriting(&mut harness);
    for start in (0..BLOCK_COUNT).step_by(64) {
        assert_eq!(count_extents(&mut harness, FIRST, start..start + 64), 1, "at block {start}");
    }
    let written_bytes = harness.get_disk().get_written_bytes();
    (0..BLOCK_COUNT).step_by(64).for_each(|it| harness.assert_data(FIRST, it..it + 64, 1));
    harness.run_for(Duration::from_secs(60));
    assert_eq!(harness.get_disk().get_written_bytes(), written_bytes);
}

#[test]
fn rewriting_loses_to_writes_and_discards_and_survives_crashes() {
    let original = create_scattered();
    let (disk, options) = (original.engine.into_disk(), original.options);
    run_seeds(20, |seed| {
        let mut rng = Rng::with_seed(seed);
        let mut harness = Harness::open(disk.clone(), options);
        let mut seeds = [Some(1); BLOCK_COUNT as usize];
        for start in (0..BLOCK_COUNT).step_by(64) {
            // A restart has forgotten the chunk, and the read finds it.
            harness.read(FIRST, start..start + 64);
            (0..rng.u32(..4)).for_each(|_| harness.run_step());
            let (block, is_write) = (start + rng.u64(..8), rng.bool());
            seeds[block as usize] = is_write.then_some(2);
            match is_write {
                true => harness.write(FIRST, block..block + 1, 2),
                false => harness.apply(FIRST, build_zero(block..block + 1)).unwrap(),
            }
            (0..rng.u32(..8)).for_each(|_| harness.run_step());
            if rng.u8(..4) == 0 {
                harness = harness.restart(|_| {});
            }
        }
        (0..BLOCK_COUNT).step_by(64).for_each(|it| _ = harness.read(FIRST, it..it + 64));
        wait_for_rewriting(&mut harness);
        for (block, seed) in (0..).zip(seeds) {
            match seed {
                Some(seed) => harness.assert_data(FIRST, block..block + 1, seed),
                None => assert_eq!(harness.read(FIRST, block..block + 1)[0].get_payload_bytes(), 0),
            }
        }
        assert_eq!(count_extents(&mut harness, FIRST, 8..64), 1);
    });
}

#[test]
fn rewriting_keeps_a_repair_of_an_equal_version() {
    for step_count in 0..4 {
        let mut harness = create_scattered().restart(|_| {});
        let version = harness.read(FIRST, 0..64)[0].version;
        (0..step_count).for_each(|_| harness.run_step());
        harness
            .repair_blocks(FIRST, vec![build_entry(version, build_write(0..1, 2)).into()])
            .unwrap();
        wait_for_rewriting(&mut harness);
        harness.assert_data(FIRST, 0..1, 2);
    }
}

#[test]
fn rewriting_stores_no_version_that_was_released_after_its_read() {
    for step_count in 0..4 {
        let mut harness = create_scattered().restart(|_| {});
        harness.read(FIRST, 0..64);
        (0..step_count).for_each(|_| harness.run_step());
        let versions = RangeSet::from_iter(Some(1..BLOCK_COUNT + 1));
        harness.set_layers(FIRST, Layers::new([], RangeSet::new(), versions.clone()));
        harness.run_until(|harness| harness.get_purged_versions(FIRST) == versions);
        harness.set_layers(FIRST, Layers::default());
        wait_for_rewriting(&mut harness);
        assert_eq!(harness.get_allocated_bytes(FIRST), 0);
    }
}

#[test]
fn large_overwrites_leave_contiguous_space_for_first_writes() {
    check_first_writes_after_overwrites(0);
}

#[test]
fn writes_to_discarded_blocks_leave_contiguous_space_for_first_writes() {
    check_first_writes_after_overwrites(20);
}

/// Unless `discard_count` is zero, each batch of that many overwrites follows a checkpoint of their discards.
fn check_first_writes_after_overwrites(discard_count: usize) {
    const FILLED_COUNT: u64 = 48 * 256;
    let (mut harness, mut rng) = (create_harness(MIB), Rng::with_seed(1));
    harness.get_disk_mut().set_capacity(72 * MIB);
    harness.run_for(Duration::from_secs(3));
    let write_blocks = |harness: &mut Harness, &(start, count): &(u64, u64)| {
        harness.run_until(|harness| harness.has_credit());
        harness.write(FIRST, start..start + count, 1);
    };
    (0..FILLED_COUNT).step_by(64).for_each(|start| write_blocks(&mut harness, &(start, 64)));
    let overwrites =
        Vec::from_iter((0..2000).map(|_| (rng.u64(..FILLED_COUNT - 64), rng.u64(16..=64))));
    for batch in overwrites.chunks(discard_count.max(1)) {
        if discard_count > 0 {
            let discards = batch.iter().map(|(start, count)| build_zero(*start..start + count));
            apply_all(&mut harness, FIRST, discards);
            harness.checkpoint();
        }
        batch.iter().for_each(|overwrite| write_blocks(&mut harness, overwrite));
    }
    harness.checkpoint();
    (0..BLOCK_COUNT).step_by(64).for_each(|it| harness.write(SECOND, it..it + 64, 2));
    harness.checkpoint();
    let extent_count = count_extents(&mut harness, SECOND, 0..BLOCK_COUNT);
    assert!(extent_count <= 16, "the new volume has {extent_count} extents");
}

/// Returns the extents of a sequential volume of `block_count` blocks after 1,000 scattered overwrites,
/// and once nothing is left to rewrite.
fn count_extents_after_burst(block_count: u64, min_append_rate: u64) -> [usize; 2] {
    let mut harness =
        Harness::create(EngineOptions { min_append_rate, ..EngineOptions::for_simulation() });
    for start in (0..block_count).step_by(64) {
        harness.run_until(|harness| harness.has_credit());
        harness.write(FIRST, start..start + 64, 1);
    }
    harness.checkpoint();
    let mut rng = Rng::with_seed(1);
    let blocks = Vec::from_iter((0..1000).map(|_| rng.u64(..block_count)));
    write_blocks(&mut harness, FIRST, blocks.iter().copied(), 2);
    harness.checkpoint();
    let count_all = |harness: &mut Harness| {
        (0..block_count).step_by(64).map(|it| count_extents(harness, FIRST, it..it + 64)).sum()
    };
    let first_count = count_all(&mut harness);
    harness.run_step();
    harness.submit();
    let deadline = harness.get_disk().get_next_deadline();
    assert!(
        deadline < Some(harness.now + Duration::from_millis(100)),
        "a stop would wait until {deadline:?}"
    );
    wait_for_rewriting(&mut harness);
    let mut harness = harness.restart(|_| {});
    blocks.into_iter().for_each(|block| harness.assert_data(FIRST, block..block + 1, 2));
    [first_count, count_all(&mut harness)]
}

#[test]
fn only_a_dense_burst_is_appended_and_it_is_rewritten_afterwards() {
    let [appended_count, rewritten_count] = count_extents_after_burst(BLOCK_COUNT, 100);
    assert!(appended_count > 500 && rewritten_count == 16, "{appended_count}, {rewritten_count}");
    assert_eq!(count_extents_after_burst(BLOCK_COUNT, 1_000_000), [16; 2]);
    assert_eq!(count_extents_after_burst(64 * BLOCK_COUNT, 100), [1024; 2]);
}

/// Returns the simulated time of uniform overwrites that fill the WAL twice, at a depth of 256.
fn measure_burst(min_append_rate: u64) -> Duration {
    const END: u64 = 32_768;
    let options = EngineOptions::default();
    let mut harness =
        Harness::create(EngineOptions { wal_bytes: 32 * MIB, min_append_rate, ..options });
    for start in (0..END).step_by(64) {
        harness.run_until(|harness| harness.has_credit());
        harness.write(FIRST, start..start + 64, 1);
    }
    harness.checkpoint();
    harness.get_disk_mut().set_costs(DeviceCosts {
        request_time: Duration::from_micros(30),
        mebibyte_time: Duration::from_micros(1000),
        ..DeviceCosts::default()
    });
    let (mut rng, start_time) = (Rng::with_seed(1), harness.now);
    for count in 1..=END / 2 {
        harness.run_until(|harness| harness.has_credit());
        let (index, block) = (END / 64 + count, rng.u64(..END));
        harness.append_entry(FIRST, build_entry(index, build_write(block..block + 1, 2))).unwrap();
        harness.commit_entries(FIRST, index);
        if count % 256 == 0 {
            harness.sync();
        }
    }
    harness.now - start_time
}

#[test]
fn first_write_back_of_a_burst_appends_once_it_falls_behind() {
    let [appended, actual, in_place] = [0, 12_000, u64::MAX].map(measure_burst);
    let is_fast = actual < appended * 5 / 4 && actual < in_place / 2;
    assert!(is_fast, "{appended:?}, {actual:?}, {in_place:?}");
}

#[test]
fn resync_of_scattered_changes_fills_its_results_although_no_leaf_is_cached() {
    const END: u64 = 40_000;
    let mut harness = create_harness(4 * MIB);
    write_blocks(&mut harness, FIRST, (0..END).step_by(2), 1);
    write_blocks(&mut harness, FIRST, (0..END).step_by(400), 2);
    harness.checkpoint();
    let (mut harness, mut start, mut run_counts) = (harness.restart(|_| {}), 0, Vec::new());
    while start < END {
        let excluded_versions = RangeSet::from_iter(Some(1..END / 2 + 1));
        let query = Query::Changes {
            blocks: start..END,
            excluded_versions,
            max_bytes: 256 << 10,
            omits_data: false,
        };
        let Ok(QueryResult::Changes { runs, next_block }) = harness.run_query(FIRST, query) else {
            panic!()
        };
        run_counts.push(runs.len());
        start = next_block;
    }
    // The time of one scan is bounded to 48 full leaves.
    assert!(run_counts[0] >= 48 && run_counts[1] >= 48, "{run_counts:?}");
    assert_eq!(run_counts.iter().sum::<usize>(), 100);
}

/// Asserts that each block has the data of its entry of `seeds` at `cut`.
fn assert_seeds(harness: &mut Harness, cut: LogIndex, seeds: &[u64]) {
    for start in (0..seeds.len() as u64).step_by(64) {
        let result = harness.run_query(FIRST, Query::new_blocks(start..start + 64, cut));
        let Ok(QueryResult::Blocks(runs)) = result else { panic!("{result:?}") };
        for (run, block) in runs.iter().flat_map(|run| run.get_blocks().map(move |it| (run, it))) {
            let expected = BlockContent::Data(build_data(block..block + 1, seeds[block as usize]));
            assert_eq!(run.slice(block..block + 1).content, expected, "block {block} at cut {cut}");
        }
    }
}

#[test]
fn bursts_and_rewriting_survive_crashes_errors_snapshots_and_full_disks() {
    const END: u64 = 256;
    let [append_count, rewrite_count] = [0; 2].map(AtomicU64::new);
    run_seeds(24, |seed| {
        let mut rng = Rng::with_seed(seed);
        let mut harness = Harness::create(EngineOptions {
            min_append_rate: 100,
            ..EngineOptions::for_simulation()
        });
        (0..END).step_by(64).for_each(|it| harness.write(FIRST, it..it + 64, 0));
        let (mut seeds, mut snapshot) = ([0; END as usize], None);
        let mut has_had_snapshot = false;
        for round in 1..60 {
            let old_count = count_extents(&mut harness, FIRST, 0..END);
            match rng.u8(..12) {
                0..4 => {
                    for _ in 0..rng.u32(..300) {
                        let block = rng.u64(..END);
                        match harness.apply(FIRST, build_write(block..block + 1, round)) {
                            Ok(()) => seeds[block as usize] = round,
                            Err(StorageError::NoSpace) => assert!(has_had_snapshot),
                            Err(error) => assert_eq!(error, StorageError::Busy),
                        }
                    }
                    let is_appended = count_extents(&mut harness, FIRST, 0..END) > old_count + 32;
                    append_count.fetch_add((is_appended && snapshot.is_none()).into(), Relaxed);
                }
                4..6 => {
                    harness.run_for(Duration::from_secs(rng.u64(..15)));
                    let is_rewritten = count_extents(&mut harness, FIRST, 0..END) + 32 < old_count;
                    rewrite_count.fetch_add(is_rewritten.into(), Relaxed);
                }
                6..8 => harness = harness.restart(|_| {}),
                8 => harness.get_disk_mut().fail_next_writes(rng.u32(1..4)),
                9 => harness.get_disk_mut().fail_next_syncs(1),
                10 => {
                    let cut = harness.get_progress(FIRST).unwrap().commit_index;
                    snapshot = snapshot.is_none().then_some((cut, seeds));
                    has_had_snapshot = true;
                    let cuts = snapshot.map(|(cut, _)| cut);
                    harness.set_layers(FIRST, Layers::new(cuts, RangeSet::new(), RangeSet::new()));
                    harness.sync();
                }
                _ if rng.bool() => harness.get_disk_mut().fill_file_system(),
                _ => harness.get_disk_mut().set_capacity(1 << 40),
            }
            // The reads find fragmented chunks, and the next round starts within their rewriting.
            assert_seeds(&mut harness, LIVE_CUT, &seeds);
            snapshot.iter().for_each(|(cut, seeds)| assert_seeds(&mut harness, *cut, seeds));
            (0..rng.u32(..6)).for_each(|_| harness.run_step());
            assert_eq!(harness.damaged, []);
        }
        let mut harness = harness.restart(|disk| disk.set_capacity(1 << 40));
        harness.checkpoint();
        assert_clean(&mut harness);
        assert_seeds(&mut harness, LIVE_CUT, &seeds);
    });
    let counts = [append_count, rewrite_count].map(AtomicU64::into_inner);
    assert!(counts.iter().all(|count| *count >= 10), "appends and rewrites: {counts:?}");
}
