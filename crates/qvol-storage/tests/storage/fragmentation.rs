//! Data and free space stay contiguous, or become so again.

use std::{ops::Range, time::Duration};

use fastrand::Rng;
use qvol_core::{BLOCK_BYTES, Layers, Storage};
use rangemap::RangeSet;

use crate::{
    crash::run_seeds,
    harness::{FIRST, Harness, SECOND, build_zero},
    mapped_space::{assert_clean, create_harness, write_blocks},
};

const MIB: u64 = 1 << 20;
const BLOCK_COUNT: u64 = 1024;

/// Counts the requests of a read of `blocks`.
fn count_extents(
    harness: &mut Harness,
    replica: qvol_core::ReplicaId,
    blocks: Range<u64>,
) -> usize {
    let offsets = Vec::from_iter(blocks.map(|block| harness.locate_data(replica, block).1));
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
    const FILLED_COUNT: u64 = 48 * 256;
    let (mut harness, mut rng) = (create_harness(MIB), Rng::with_seed(1));
    harness.get_disk_mut().set_capacity(72 * MIB);
    harness.run_for(Duration::from_secs(3));
    let fills = (0..FILLED_COUNT).step_by(64).map(|start| (start, 64));
    let overwrites = (0..2000).map(|_| (rng.u64(..FILLED_COUNT - 64), rng.u64(16..=64)));
    for (start, count) in fills.chain(overwrites) {
        harness.run_until(|harness| harness.has_credit());
        harness.write(FIRST, start..start + count, 1);
    }
    harness.checkpoint();
    (0..BLOCK_COUNT).step_by(64).for_each(|it| harness.write(SECOND, it..it + 64, 2));
    harness.checkpoint();
    let extent_count = count_extents(&mut harness, SECOND, 0..BLOCK_COUNT);
    assert!(extent_count <= 16, "the new volume has {extent_count} extents");
}
