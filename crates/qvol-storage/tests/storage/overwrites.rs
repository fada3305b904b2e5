//! A write-back does not write a block that a later generation has durably replaced.

use qvol_core::{BlockContent, Storage};
use qvol_storage::EngineOptions;

use crate::{
    damage::corrupt_frame,
    harness::{FIRST, Harness, RECOVERY_INDEX, build_entry, build_write},
};

const EXTENT_BLOCKS: u64 = 1 << 14;
/// The write-back reaches this block only after the writes to the earlier extents.
const BLOCK: u64 = 30 * EXTENT_BLOCKS;

/// `BLOCK` has seed 1 in its file, and seed 2 in a generation that is checkpointed while seed 3
/// replaces it. Returns the version of seed 2 too.
fn overwrite_during_write_back(is_synced: bool) -> (Harness, u64) {
    let mut harness = Harness::create(EngineOptions::for_simulation());
    harness.write(FIRST, BLOCK..BLOCK + 1, 1);
    harness.checkpoint();
    for block in (0..=BLOCK).step_by(EXTENT_BLOCKS as usize) {
        harness.write(FIRST, block..block + 1, 2);
    }
    // A restart closes the generation.
    let mut harness = harness.restart(|_| {});
    let version = harness.get_progress(FIRST).unwrap().commit_index;
    let entry = build_entry(version + 1, build_write(BLOCK..BLOCK + 1, 3));
    harness.append_entry(FIRST, entry).unwrap();
    harness.commit_entries(FIRST, version + 1);
    if is_synced {
        harness.request_sync();
    }
    let backlog_bytes = harness.get_backlog_bytes();
    harness.run_until(|harness| harness.get_backlog_bytes() < backlog_bytes);
    (harness, version)
}

#[test]
fn skipped_block_is_restored_from_the_wal_and_written_by_the_next_write_back() {
    let mut harness = overwrite_during_write_back(true).0;
    for _ in 0..2 {
        harness = harness.restart(|_| {});
        harness.assert_data(FIRST, BLOCK..BLOCK + 1, 3);
        harness.checkpoint();
    }
}

#[test]
fn skipped_block_is_corrupt_and_not_old_if_the_wal_loses_its_replacement() {
    let (harness, version) = overwrite_during_write_back(true);
    let mut harness = harness.restart(|disk| corrupt_frame(disk, 0, 30));
    assert!(harness.damaged.contains(&FIRST));
    harness.clear_damage(FIRST, RECOVERY_INDEX);
    let run = harness.read(FIRST, BLOCK..BLOCK + 1).remove(0);
    assert_eq!((run.version, run.content), (version, BlockContent::Corrupt));
}

#[test]
fn block_is_written_if_its_replacement_is_not_durable() {
    overwrite_during_write_back(false).0.restart(|_| {}).assert_data(FIRST, BLOCK..BLOCK + 1, 2);
}
