//! The space and the time that snapshots take. `crash.rs` compares their content with the model.

use std::{ops::Range, time::Duration};

use fastrand::Rng;
use qvol_core::{
    BLOCK_BYTES, BlockContent, BlockRun, LIVE_CUT, Layers, LogIndex, MAX_CUT_COUNT, Query,
    QueryResult, ReplicaId, Storage, StorageError,
};
use qvol_storage::FileId;
use rangemap::{RangeMap, RangeSet};

use crate::{
    harness::{
        FIRST, Harness, RECOVERY_INDEX, SECOND, TestDisk, build_data, build_write, build_zero,
    },
    mapped_space::{apply_all, assert_clean, create_harness, fill_disk, write_blocks},
    sparse_samples::{Driver, Sample, verify_runs},
};

const MIB: u64 = 1 << 20;
/// As scattered writes, they take about 60 leaves. A write-back with a WAL of 1 MiB purges up to 16.
const BLOCK_COUNT: u64 = 10_000;

/// Returns `layers` after a snapshot, a revert, a release, or the forgetting of `purged_versions`.
pub fn draw_layers(
    rng: &mut Rng,
    layers: &Layers,
    max_version: LogIndex,
    purged_versions: &RangeSet<LogIndex>,
) -> Layers {
    let mut cuts = layers.get_cuts().to_vec();
    let (mut dead, mut released) =
        (layers.get_dead_versions().clone(), layers.get_released_versions().clone());
    match rng.u8(..10) {
        0 => dead.extend(
            rng.choice(&cuts).map(|cut| cut + 1..max_version + 1).filter(|it| !it.is_empty()),
        ),
        1 | 2 => {
            let kept_percent = [0, 70, 90, 90][rng.usize(..4)];
            cuts.retain(|_| rng.u8(..100) < kept_percent);
            released = dead.clone();
        }
        3 | 4 => purged_versions.iter().for_each(|versions| {
            dead.remove(versions.clone());
            released.remove(versions.clone());
        }),
        _ => cuts.extend((cuts.len() < MAX_CUT_COUNT).then_some(max_version)),
    }
    Layers::new(cuts, dead, released)
}

/// Returns for each changed block whether it is zero.
pub fn list_differences(
    harness: &mut Harness<impl TestDisk>,
    replica: ReplicaId,
    mut blocks: Range<u64>,
    base_cut: LogIndex,
    cut: LogIndex,
) -> RangeMap<u64, bool> {
    let mut changes = RangeMap::new();
    while !blocks.is_empty() {
        let result = harness
            .run_query(replica, Query::Differences { blocks: blocks.clone(), base_cut, cut });
        let Ok(QueryResult::Differences { differences, next_block }) = result else {
            panic!("{result:?}")
        };
        assert!(next_block > blocks.start);
        changes.extend(differences.into_iter().map(|it| (it.blocks, it.is_zero)));
        blocks.start = next_block;
    }
    changes
}

fn get_commit_index(harness: &Harness) -> LogIndex {
    harness.get_progress(FIRST).unwrap().commit_index
}

fn set_cuts(harness: &mut Harness, cuts: &[LogIndex]) {
    harness.set_layers(FIRST, Layers::new(cuts.iter().copied(), RangeSet::new(), RangeSet::new()));
    harness.sync();
}

fn add_cut(harness: &mut Harness) -> LogIndex {
    let cut = get_commit_index(harness);
    let cuts = [harness.get_layers(FIRST).unwrap().get_cuts(), &[cut]].concat();
    set_cuts(harness, &cuts);
    cut
}

/// Asserts that each of `blocks` has the data of `seed` at `cut`, or is zero without a seed.
fn assert_content(harness: &mut Harness, blocks: Range<u64>, cut: LogIndex, seed: Option<u64>) {
    for start in blocks.clone().step_by(64) {
        let query = Query::new_blocks(start..blocks.end.min(start + 64), cut);
        let Ok(QueryResult::Blocks(runs)) = harness.run_query(FIRST, query) else { panic!() };
        for run in runs {
            let data = seed.map(|seed| BlockContent::Data(build_data(run.get_blocks(), seed)));
            assert_eq!(
                run.content,
                data.unwrap_or(BlockContent::Zero),
                "block {}",
                run.first_block
            );
        }
    }
}

/// Returns a harness whose first replica has seed 1 at the returned cut, and seed 2 above it.
fn create_overwritten_snapshot() -> (Harness, LogIndex) {
    let mut harness = create_harness(MIB);
    write_blocks(&mut harness, FIRST, 0..BLOCK_COUNT, 1);
    let cut = add_cut(&mut harness);
    write_blocks(&mut harness, FIRST, 0..BLOCK_COUNT, 2);
    harness.checkpoint();
    (harness, cut)
}

/// Fills the disk with the second replica's data, and leaves the file system no free byte.
fn exhaust_disk(harness: &mut Harness) {
    let used_bytes = harness.get_disk().get_used_bytes();
    harness.get_disk_mut().set_capacity(used_bytes);
    harness.run_for(Duration::from_secs(5));
    let mut block = 0;
    for _ in 0..3 {
        while harness.apply(SECOND, build_write(block..block + 1, 9)).is_ok() {
            block += 1;
        }
        harness.checkpoint();
    }
    harness.get_disk_mut().set_capacity(0);
    assert_eq!((harness.get_space().is_full, harness.get_space().free_bytes), (true, 0));
}

/// Cuts the power at random times until no work is left, and calls `check` after each start.
fn finish_with_crashes(mut harness: Harness, check: impl Fn(&mut Harness)) -> Harness {
    let mut rng = Rng::with_seed(1);
    for crash_count in 0..2000 {
        if harness.get_backlog_bytes() == 0 && !harness.is_reclaiming() {
            assert!(crash_count > 3, "the work took only {crash_count} starts");
            assert_clean(&mut harness);
            return harness;
        }
        harness.run_for(Duration::from_millis(rng.u64(500..1100)));
        (0..rng.u32(..30)).for_each(|_| harness.run_step());
        harness = harness.restart(|_| {});
        assert_clean(&mut harness);
        check(&mut harness);
    }
    panic!("the work does not end");
}

#[test]
fn full_disk_frees_a_deleted_snapshot_through_crashes() {
    let (mut harness, cut) = create_overwritten_snapshot();
    assert_eq!(harness.get_layer_bytes(FIRST), [BLOCK_COUNT * BLOCK_BYTES; 2]);
    exhaust_disk(&mut harness);
    set_cuts(&mut harness, &[]);
    assert_eq!(harness.run_query(FIRST, Query::new_blocks(0..1, cut)), Err(StorageError::Busy));
    let mut harness =
        finish_with_crashes(harness, |it| assert_content(it, 4000..4200, LIVE_CUT, Some(2)));
    assert_content(&mut harness, 0..BLOCK_COUNT, LIVE_CUT, Some(2));
    assert_eq!(harness.get_layer_bytes(FIRST), [BLOCK_COUNT * BLOCK_BYTES]);
    assert!(harness.get_space().free_bytes > BLOCK_COUNT * BLOCK_BYTES * 9 / 10);
}

#[test]
fn full_disk_purges_a_reverted_range_through_crashes_and_reports_it_last() {
    let (mut harness, cut) = create_overwritten_snapshot();
    exhaust_disk(&mut harness);
    let versions = RangeSet::from_iter(Some(cut + 1..get_commit_index(&harness) + 1));
    harness.set_layers(FIRST, Layers::new([cut], RangeSet::new(), versions.clone()));
    harness.sync();
    let mut harness = finish_with_crashes(harness, |harness| {
        assert_content(harness, BLOCK_COUNT - 200..BLOCK_COUNT, LIVE_CUT, Some(1));
        assert_eq!(
            harness.get_purged_versions(FIRST).is_empty(),
            harness.get_layer_bytes(FIRST)[1] > 0
        );
    });
    assert_eq!(harness.get_purged_versions(FIRST), versions);
    set_cuts(&mut harness, &[cut]);
    assert_content(&mut harness.restart(|_| {}), 0..BLOCK_COUNT, LIVE_CUT, Some(1));
}

#[test]
fn full_disk_discards_all_above_a_cut_through_crashes() {
    let (mut harness, cut) = create_overwritten_snapshot();
    exhaust_disk(&mut harness);
    harness.apply(FIRST, build_zero(0..1 << 24)).unwrap();
    let mut harness = finish_with_crashes(harness.restart(|_| {}), |harness| {
        assert_content(harness, BLOCK_COUNT - 200..BLOCK_COUNT, LIVE_CUT, None);
    });
    assert_content(&mut harness, 0..BLOCK_COUNT, LIVE_CUT, None);
    assert_content(&mut harness, 0..BLOCK_COUNT, cut, Some(1));
    assert_eq!(harness.get_layer_bytes(FIRST), [BLOCK_COUNT * BLOCK_BYTES, 0]);
}

#[test]
fn full_disk_takes_only_overwrites_in_the_live_layer() {
    let mut harness = create_harness(MIB);
    harness.write(FIRST, 100_000..100_064, 1);
    let cut = add_cut(&mut harness);
    harness.write(FIRST, 100_000..100_001, 2);
    let used_bytes = harness.get_disk().get_used_bytes();
    harness.get_disk_mut().set_capacity(used_bytes + 8 * MIB);
    fill_disk(&mut harness);
    assert_eq!(harness.apply(FIRST, build_write(100_001..100_064, 3)), Err(StorageError::NoSpace));
    harness.write(FIRST, 100_000..100_001, 3);
    let build_repair = |version| {
        let content = BlockContent::Data(build_data(100_001..100_002, 1));
        vec![BlockRun { first_block: 100_001, block_count: 1, version, content }]
    };
    assert_eq!(harness.repair_blocks(FIRST, build_repair(cut + 1)), Err(StorageError::NoSpace));
    assert_eq!(harness.repair_blocks(FIRST, build_repair(cut)), Ok(()));
    harness.checkpoint();
    assert_content(&mut harness, 100_000..100_064, cut, Some(1));
    assert_content(&mut harness, 100_000..100_001, LIVE_CUT, Some(3));
}

#[test]
fn most_layers_of_large_writes_are_read_and_merged() {
    let mut harness = create_harness(4 * MIB);
    let mut cuts = Vec::new();
    for seed in 0..MAX_CUT_COUNT as u64 {
        harness.write(FIRST, seed..seed + 64, seed);
        cuts.push(add_cut(&mut harness));
    }
    harness.checkpoint();
    let mut harness = harness.restart(|_| {});
    for (seed, cut) in (0..).zip(cuts) {
        assert_content(&mut harness, seed..seed + 64, cut, Some(seed));
    }
    set_cuts(&mut harness, &[]);
    harness.checkpoint();
    assert_eq!(harness.get_layer_bytes(FIRST), [(MAX_CUT_COUNT as u64 + 63) * BLOCK_BYTES]);
    assert_clean(&mut harness);
}

#[test]
fn release_is_purged_although_a_snapshot_is_deleted_in_every_generation() {
    let (mut harness, cut) = create_overwritten_snapshot();
    let versions = RangeSet::from_iter(Some(cut + 1..get_commit_index(&harness) + 1));
    for round in 0.. {
        assert!(round < 500, "the purge does not end");
        let cuts = [cut, get_commit_index(&harness)];
        harness.set_layers(FIRST, Layers::new(cuts, RangeSet::new(), versions.clone()));
        harness.write(FIRST, 0..1, 3);
        harness.run_for(Duration::from_millis(400));
        if harness.get_purged_versions(FIRST) == versions {
            break;
        }
    }
}

/// The discards of the first blocks use up each write-back's pages, so the others accumulate.
#[test]
fn deferred_discards_are_bounded_and_all_are_applied() {
    let (mut harness, cut) = create_overwritten_snapshot();
    // They are longer, so they do not go first.
    let list_ranges =
        || (1..2000).map(|it| it * 3 * BLOCK_COUNT).map(|it| it..it + 2 * BLOCK_COUNT);
    harness.write(SECOND, 0..1, 1);
    harness.set_layers(SECOND, Layers::new([1], RangeSet::new(), RangeSet::new()));
    let mut other_discard = Some(build_zero(0..1000));
    let mut has_waited = false;
    for blocks in list_ranges().flat_map(|blocks| [0..BLOCK_COUNT, blocks]) {
        while let Err(error) = harness.apply(FIRST, build_zero(blocks.clone())) {
            assert_eq!(error, StorageError::Busy);
            has_waited = true;
            other_discard.take().into_iter().for_each(|it| harness.apply(SECOND, it).unwrap());
            harness.write(FIRST, 0..1, 3);
        }
    }
    assert!(has_waited);
    harness.checkpoint();
    let differences = list_differences(&mut harness, FIRST, BLOCK_COUNT..1 << 26, cut, LIVE_CUT);
    assert!(differences.into_iter().eq(list_ranges().map(|blocks| (blocks, true))));
    assert_content(&mut harness, 1..BLOCK_COUNT, LIVE_CUT, None);
    assert_clean(&mut harness);
}

#[test]
fn long_discard_does_not_exhaust_the_credit_of_its_replica() {
    let (mut harness, cut) = create_overwritten_snapshot();
    let list_ranges = || (1..1000).map(|index| BLOCK_COUNT + index * 100).map(|it| it..it + 80);
    for blocks in list_ranges() {
        let start_time = harness.now;
        harness.run_until(|harness| harness.get_discard_credit(FIRST) > Some(1));
        assert!(harness.now < start_time + Duration::from_millis(250));
        apply_all(&mut harness, FIRST, [0..BLOCK_COUNT, blocks].map(build_zero));
    }
    harness.checkpoint();
    let differences = list_differences(&mut harness, FIRST, BLOCK_COUNT..1 << 20, cut, LIVE_CUT);
    assert!(differences.into_iter().eq(list_ranges().map(|blocks| (blocks, true))));
    assert_content(&mut harness, 0..BLOCK_COUNT, LIVE_CUT, None);
    assert_content(&mut harness, 0..BLOCK_COUNT, cut, Some(1));
    assert_clean(&mut harness);
}

/// An uncommitted config can be replaced by one that still has the marked cut and the dead range.
#[test]
fn release_that_is_undone_midway_keeps_the_volume_intact() {
    let (mut harness, cut) = create_overwritten_snapshot();
    let marked_cut = add_cut(&mut harness);
    let versions = RangeSet::from_iter(Some(cut + 1..marked_cut + 1));
    let released = Layers::new([], RangeSet::new(), versions.clone());
    harness.set_layers(FIRST, released.clone());
    apply_all(&mut harness, FIRST, (0..100).map(|block| build_write(block..block + 1, 3)));
    harness.run_for(Duration::from_secs(2));
    harness.set_layers(FIRST, Layers::new([cut, marked_cut], versions.clone(), RangeSet::new()));
    harness.checkpoint();
    for is_released in [false, true] {
        assert_content(&mut harness, 0..100, LIVE_CUT, Some(3));
        assert_content(&mut harness, 100..BLOCK_COUNT, LIVE_CUT, Some(1));
        assert_eq!(harness.get_purged_versions(FIRST) == versions, is_released);
        harness.set_layers(FIRST, released.clone());
        harness.checkpoint();
    }
    assert_eq!(harness.get_layer_bytes(FIRST), [BLOCK_COUNT * BLOCK_BYTES]);
    assert_clean(&mut harness);
}

#[test]
fn blocks_of_a_lost_leaf_are_corrupt_at_each_cut_even_if_version_1_is_dead() {
    let mut harness = create_harness(MIB);
    harness.write(FIRST, 0..8, 1);
    let dead = RangeSet::from_iter(Some(1..2));
    harness.set_layers(FIRST, Layers::new([0, 2], dead, RangeSet::new()));
    (2..4).for_each(|seed| harness.write(FIRST, 0..8, seed));
    harness.checkpoint();
    let (file, offset) = harness.locate_page(FIRST, 0);
    let mut harness = harness.restart(|disk| disk.corrupt_byte(file, offset));
    assert_eq!(harness.damaged, [FIRST]);
    harness.clear_damage(FIRST, RECOVERY_INDEX);
    // The second round reads the page that has replaced the lost one.
    for _ in 0..2 {
        for cut in [2, LIVE_CUT] {
            let result = harness.run_query(FIRST, Query::new_blocks(0..8, cut));
            assert!(
                matches!(&result, Ok(QueryResult::Blocks(runs)) if runs.iter().all(BlockRun::is_corrupt)),
                "{result:?}"
            );
        }
        assert!(
            list_differences(&mut harness, FIRST, 0..100, 2, LIVE_CUT)
                .into_iter()
                .eq([(0..8, false)])
        );
        harness.run_for(Duration::from_secs(5));
        harness = harness.restart(|_| {});
    }
}

/// The controller takes no snapshot then, but a member that was away may still have files to import.
#[test]
fn import_keeps_both_layers_of_a_replica_that_gets_a_cut() {
    const BLOCKS: Range<u64> = 0..2624;
    let read_versions = |harness: &mut Harness, cut| {
        let read_runs =
            |start| match harness.run_query(FIRST, Query::new_blocks(start..start + 64, cut)) {
                Ok(QueryResult::Blocks(runs)) => runs,
                other => panic!("{other:?}"),
            };
        verify_runs(&Vec::from_iter(BLOCKS.step_by(64).flat_map(read_runs)))
    };
    let (mut harness, mut driver) = (Sample::load(0).open(), Driver::default());
    let snapshot = read_versions(&mut harness, LIVE_CUT);
    let (cut, mut live) = (add_cut(&mut harness), snapshot.clone());
    for (blocks, is_data) in
        [(10..50, true), (256..1500, false), (700..701, true), (2000..2064, true)]
    {
        let index = get_commit_index(&harness) + 1;
        let operation =
            if is_data { build_write(blocks.clone(), index) } else { build_zero(blocks.clone()) };
        harness.apply(FIRST, operation).unwrap();
        live.insert(blocks, (index, is_data));
    }
    for _ in 0..2 {
        harness.run_for(Duration::from_secs(5));
        assert_eq!(read_versions(&mut harness, cut), snapshot);
        assert_eq!(read_versions(&mut harness, LIVE_CUT), live);
        while driver.advance(&mut harness) {
            harness.run_step();
        }
    }
    assert_eq!(harness.get_import_progress(FIRST), None);
    assert_clean(&mut harness);
}

#[test]
fn start_from_an_older_checkpoint_restores_no_reverted_write() {
    let mut harness = create_harness(MIB);
    write_blocks(&mut harness, FIRST, 0..8, 1);
    let cut = add_cut(&mut harness);
    write_blocks(&mut harness, FIRST, 0..8, 2);
    harness.checkpoint();
    let backup = harness.get_disk().clone();
    let versions = RangeSet::from_iter(Some(cut + 1..get_commit_index(&harness) + 1));
    harness.set_layers(FIRST, Layers::new([cut], RangeSet::new(), versions.clone()));
    harness.run_until(|harness| harness.get_purged_versions(FIRST) == versions);
    set_cuts(&mut harness, &[cut]);

    // The WAL has the release and the layers that forget it. The older tree has the reverted versions.
    let mut harness =
        harness.restart(|disk| disk.restore_files(&backup, |file| file != FileId::Wal));
    assert_eq!(harness.damaged, []);
    assert_content(&mut harness, 0..8, LIVE_CUT, Some(1));
    harness.checkpoint();
    let mut harness = harness.restart(|_| {});
    assert_content(&mut harness, 0..8, LIVE_CUT, Some(1));
    assert_eq!(harness.get_layer_bytes(FIRST), [8 * BLOCK_BYTES, 0]);
    assert_clean(&mut harness);
}

#[test]
fn deferred_discard_does_not_hide_the_loss_of_a_later_write() {
    const BLOCK: u64 = BLOCK_COUNT - 1;
    let (mut harness, _) = create_overwritten_snapshot();
    harness.apply(FIRST, build_zero(0..1 << 24)).unwrap();
    harness.run_until(|harness| harness.get_backlog_bytes() == 0);
    harness.write(FIRST, BLOCK..BLOCK + 1, 3);
    harness.run_until(|harness| harness.get_backlog_bytes() == 0);
    assert!(harness.is_reclaiming(), "the discard is not deferred");
    let (file, offset) = harness.locate_page(FIRST, BLOCK);
    let mut harness = harness.restart(|disk| disk.corrupt_byte(file, offset));
    harness.clear_damage(FIRST, RECOVERY_INDEX);
    for _ in 0..2 {
        assert_eq!(harness.read(FIRST, BLOCK..BLOCK + 1)[0].content, BlockContent::Corrupt);
        assert_content(&mut harness, 0..64, LIVE_CUT, None);
        harness.checkpoint();
        harness = harness.restart(|_| {});
    }
}

#[test]
fn crash_after_a_write_back_has_found_a_lost_page_shows_no_deferred_discard() {
    let (mut original, _) = create_overwritten_snapshot();
    original.apply(FIRST, build_zero(0..1 << 24)).unwrap();
    original.run_until(|harness| harness.get_backlog_bytes() == 0);
    // Some are in the pages that the first write-back after the restart both reads and replaces.
    let blocks = (0..BLOCK_COUNT).step_by(1000);
    write_blocks(&mut original, FIRST, blocks.clone(), 3);
    original.run_until(|harness| harness.get_backlog_bytes() == 0);
    assert!(original.is_reclaiming(), "the discard is not deferred");
    let open_after_crash = |harness: &Harness, bad_byte: Option<(FileId, u64)>| {
        let mut disk = harness.get_disk().clone();
        disk.lose_power();
        bad_byte.into_iter().for_each(|(file, offset)| disk.corrupt_byte(file, offset));
        Harness::open(disk, harness.options)
    };
    for block in blocks {
        let page = original.locate_page(FIRST, block);
        let mut harness = open_after_crash(&original, Some(page));
        harness.clear_damage(FIRST, RECOVERY_INDEX);
        harness.sync();
        while harness.is_reclaiming() {
            let written_bytes = harness.get_disk().get_written_bytes();
            harness.run_step();
            if harness.get_disk().get_written_bytes() > written_bytes {
                let runs = open_after_crash(&harness, None).read(FIRST, block..block + 1);
                assert_eq!(runs[0].content, BlockContent::Corrupt, "{block} at {:?}", harness.now);
            }
        }
    }
}
